#!/usr/bin/env bash
# Runs one schedule of each fault test that `go test ./...` skips, with a rolling upgrade from the last release.
set -euo pipefail

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git archive d9cac0c3 | tar -x -C "$scratch"
go build -C "$scratch" -o "$scratch/old" ./cmd/rollcall
go test ./test/faults -count 1 -timeout 40m -run 'Upgrade|Budgets|EarlyNoGo|PlayAll|SlowLinks|Sizes|ManyWorkers' \
  -old-binary "$scratch/old" -schedules 1 -budgets 1 -workers 40 -slow-links 2
