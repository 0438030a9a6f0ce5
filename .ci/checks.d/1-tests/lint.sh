#!/usr/bin/env bash
# Lints all Go code, tests included.
set -euo pipefail

nice go vet ./...
nice go tool -modfile=tools/golangci-lint.mod golangci-lint run
