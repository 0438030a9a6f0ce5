#!/usr/bin/env bash
# Runs the replica's tests under the race detector. They go one at a time, so four processes share them out.
set -euo pipefail

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
# Two dozen clusters at once spend their time in the kernel. Hence -test.parallel.
cd internal/journal/replica
go test -race -c -o "$scratch/test"
"$scratch/test" -test.list '^(Test|Fuzz|Example)' | split --number r/4 - "$scratch/part-"
for part in "$scratch"/part-*; do
  echo "^($(paste -s -d '|' "$part"))\$"
done | xargs -d '\n' -n 1 -P 4 "$scratch/test" -test.parallel 3 -test.timeout 40m -test.run
