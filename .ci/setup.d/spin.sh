# shellcheck shell=bash
# The model checker, and the compiler for the verifier that it writes.
install_packages spin gcc libc6-dev
