# shellcheck shell=bash
# The model checker.
install_packages spin
