#!/usr/bin/env bash
# Holds the play of overload to the plain scheduler in more random inputs than the tests have time for.
set -euo pipefail

go test ./internal/sim/play -timeout 60m -cases 400
