#!/usr/bin/env bash
# Runs the tests of the concurrent packages under the race detector.
set -euo pipefail

go test -race -p 6 -timeout 40m ./internal/{journal/replica/disk,service,api,base,transport}/... \
  ./internal/cluster/{dispatch,lead,link,store,turns,worker}
