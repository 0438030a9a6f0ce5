# shellcheck shell=bash
# The console's tests drive Chromium, and its script is checked with tools from npm.
install_packages chromium
command -v npm >/dev/null || install_packages nodejs npm
export ROLLCALL_BROWSER_REQUIRED=1
