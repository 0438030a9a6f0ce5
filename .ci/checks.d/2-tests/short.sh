#!/usr/bin/env bash
# Runs the README's tests.
set -euo pipefail

go test -short ./...
