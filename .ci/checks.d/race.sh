#!/usr/bin/env bash
# Runs the tests of the concurrent packages under the race detector.
set -euo pipefail

nice go test -race -p 3 -timeout 40m ./internal/{api,base,cluster,journal,service,transport}/... ./internal/deploy/node
