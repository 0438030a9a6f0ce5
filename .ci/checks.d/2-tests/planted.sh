#!/usr/bin/env bash
# Shows that real processes catch a dropped epoch fence, a result that counts twice, also during a play, and a step that
# distant replicas lose or hide.
set -euo pipefail

go test ./test/simulation -count 1 -timeout 20m -sabotage-processes \
  -run 'FaultTestCatches/(epoch_fence|leader_a_repeated_result|repeated_answer|disk_alone|replica_vote|without_a_barrier)'
