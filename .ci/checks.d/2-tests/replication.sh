#!/usr/bin/env bash
# Model-checks the journal's start-up rule.
set -euo pipefail

internal/journal/replica/model/check.sh
