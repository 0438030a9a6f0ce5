# The lab's tests run real resolvers. Here a missing one is a failure, not a skip.
install_packages gcc libc6-dev
ROLLCALL_LAB_PROGRAMS=$(mktemp -d)
export ROLLCALL_LAB_PROGRAMS ROLLCALL_LAB_REQUIRED=1
sh .ci/install-resolvers "$ROLLCALL_LAB_PROGRAMS"
