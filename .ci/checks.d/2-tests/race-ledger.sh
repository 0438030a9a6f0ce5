#!/usr/bin/env bash
# Runs the ledger's and the coordinator's concurrent tests under the race detector.
set -euo pipefail

# Their other tests mostly compute, which the detector makes ten times slower.
go test -race -timeout 40m ./internal/journal ./internal/cluster/coordinator \
  -run 'Store|Relay|WorkersLeave|Outlives|CutOff|Interrupted'
