#!/usr/bin/env bash
# Shows that the simulation catches each deliberate bug.
set -euo pipefail

go test ./test/simulation -run TestEachBugIsCaught -v -timeout 20m -parallel 4 -sabotage
