#!/usr/bin/env bash
# Runs the whole tests of every package that no later stage takes.
set -euo pipefail

go list ./... | grep -Ev "/($PROGRAM_PACKAGES|test/faults)\$" | xargs go test -timeout 60m
