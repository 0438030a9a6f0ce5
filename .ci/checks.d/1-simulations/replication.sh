#!/usr/bin/env bash
# Model-checks the journal's start-up rule, and shows that the simulation catches each deliberate bug.
set -euo pipefail

internal/journal/replica/model/check.sh
go test ./test/simulation -run TestEachBugIsCaught -v -timeout 20m -sabotage
