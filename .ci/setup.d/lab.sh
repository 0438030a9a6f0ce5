# shellcheck shell=bash disable=SC2154
# The lab's tests run real resolvers. Here a missing one is a failure, not a skip.
export ROLLCALL_LAB_PROGRAMS=$scratch/programs ROLLCALL_LAB_REQUIRED=1
sh .ci/install-resolvers "$ROLLCALL_LAB_PROGRAMS"
