#!/usr/bin/env bash
# Holds each of remedy's searches to trying every choice, in all the random cases and not only the first few.
set -euo pipefail

go test ./internal/study/remedy -timeout 30m -thorough
