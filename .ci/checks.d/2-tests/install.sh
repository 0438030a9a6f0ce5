#!/usr/bin/env bash
# Checks that Rollcall runs the main job outside the checkout, both from its
# Debian package and when installed from a clone, and that the two agree.
set -euo pipefail

checkout=$PWD
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

dpkg-deb --extract "$(packaging/build-deb "$scratch")" "$scratch/package"
git clone --quiet "file://$checkout" "$scratch/clone"
(cd "$scratch/clone" && GOBIN=$scratch/bin go install ./cmd/rollcall)
rm -rf "$scratch/clone"

cd "$scratch"
example=package/usr/share/rollcall/examples/halvard
digests() {
  "$1" rehearse $example/plan.yaml --population $example/population.yaml --seed 1 --data "$2" --json | grep '"digest"'
}
digests package/usr/bin/rollcall from-package >package.txt
digests bin/rollcall from-clone >clone.txt
diff package.txt clone.txt

# The units are only read, not started. They name the program's installed path, so it is swapped for this copy's.
if command -v systemd-analyze >/dev/null; then
  sed -i "s|=/usr/bin/rollcall |=$scratch/package/usr/bin/rollcall |" package/usr/lib/systemd/system/*.service
  systemd-analyze verify --man=no --recursive-errors=no package/usr/lib/systemd/system/*.service
fi
