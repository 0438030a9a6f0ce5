#!/usr/bin/env bash
# Runs the whole tests of the packages that start programs or listen on sockets.
set -euo pipefail

go list ./... | grep -E "/($PROGRAM_PACKAGES)\$" | xargs go test -timeout 60m
