# shellcheck shell=bash
# The manual shows the HTTP API with curl and jq, and a test runs that page.
install_packages curl jq
