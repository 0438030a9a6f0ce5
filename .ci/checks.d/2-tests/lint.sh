#!/usr/bin/env bash
# Lints all Go code, tests included.
set -euo pipefail

go vet ./...
go tool -modfile=tools/golangci-lint.mod golangci-lint run
