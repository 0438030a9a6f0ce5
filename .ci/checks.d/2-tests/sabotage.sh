#!/usr/bin/env bash
# Shows that the simulation catches each deliberate bug.
set -euo pipefail

nice go test ./test/simulation -run TestEachBugIsCaught -v -timeout 20m -parallel 8 -sabotage
