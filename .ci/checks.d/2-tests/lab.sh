#!/usr/bin/env bash
# The tests run this machine's own resolvers. This runs those of the other Debian release.
set -euo pipefail
# shellcheck source=/dev/null
source /etc/os-release
for release in bookworm trixie; do
  [ $release != "$VERSION_CODENAME" ] || continue
  programs=$(mktemp -d)
  sh .ci/install-resolvers "$programs" $release
  ROLLCALL_LAB_PROGRAMS=$programs go test ./internal/lab -timeout 30m -run 'Real|Restart'
  ROLLCALL_LAB_PROGRAMS=$programs go test ./internal/cli -timeout 30m -run LabDevice
  rm -r "$programs"
done
