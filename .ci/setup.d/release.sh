# shellcheck shell=bash disable=SC2154
# The tests of an upgrade run the last release beside this one.
export LAST_RELEASE=$scratch/last-release
mkdir "$LAST_RELEASE-source"
git archive 42831560 | tar -x -C "$LAST_RELEASE-source"
go build -C "$LAST_RELEASE-source" -trimpath -o "$LAST_RELEASE" ./cmd/rollcall
