#!/usr/bin/env bash
# Runs the whole tests of every package that neither programs.sh nor the fault test takes.
set -euo pipefail

go list ./... | grep -Ev "/($PROGRAM_PACKAGES|test/faults)\$" | xargs nice -n 5 go test -timeout 60m
