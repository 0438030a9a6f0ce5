# shellcheck shell=bash
# The cases of the known issues are Python scripts.
install_packages python3
