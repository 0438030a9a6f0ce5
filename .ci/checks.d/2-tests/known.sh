#!/usr/bin/env bash
# Checks that each known issue with a case in test/known still fails, and for its stated reason.
set -euo pipefail

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
go build -o "$scratch/new" ./cmd/rollcall
ROLLCALL_LAST=$LAST_RELEASE go test ./test/known -count 1 -timeout 30m -parallel 12 -binary "$scratch/new"
