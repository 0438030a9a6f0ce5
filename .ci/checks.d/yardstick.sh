#!/usr/bin/env bash
# Holds the overload rule to playing every query: in every staged case, and in 1,000 random inputs of each kind.
set -euo pipefail

# The plays make much garbage and keep little.
GOGC=400 go test ./internal/sim/reference -timeout 60m -all -cases 1000
