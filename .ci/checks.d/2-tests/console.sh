#!/usr/bin/env bash
# Checks the types of the console's script, and lints it and the style sheets.
set -euo pipefail

tools=$PWD/tools/browser
npm ci --prefix "$tools" --ignore-scripts --no-audit --no-fund
"$tools/node_modules/.bin/tsc" --project "$tools"
cd internal/console/web
"$tools/node_modules/.bin/biome" ci --error-on-warnings
