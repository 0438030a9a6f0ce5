#!/usr/bin/env bash
# Runs whole nodes under the race detector. On a crowded machine their handshakes would miss their deadlines.
set -euo pipefail

go test -race -timeout 40m ./internal/deploy/node
