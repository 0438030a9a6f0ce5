#!/usr/bin/env bash
# Runs the tests of the concurrent packages under the race detector.
set -euo pipefail

# The ledger's and the coordinator's other tests mostly compute, which the detector makes ten times slower.
go test -race -timeout 40m ./internal/journal ./internal/cluster/coordinator \
  -run 'Store|Relay|WorkersLeave|Outlives|CutOff|Interrupted'
go test -race -p 6 -timeout 40m ./internal/{api,base,journal/replica,service,transport}/... ./internal/deploy/node \
  ./internal/cluster/{dispatch,lead,link,store,turns,worker}
