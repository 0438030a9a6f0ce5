#!/usr/bin/env bash
# Runs the fault test, with the kinds that it skips by default and a rolling upgrade from the last release.
set -euo pipefail

go test ./test/faults -count 1 -timeout 60m -old-binary "$LAST_RELEASE" -budgets 1 -workers 40 -slow-links 2
