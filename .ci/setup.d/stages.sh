# shellcheck shell=bash
# The tests of these packages start programs or wait on sockets, so they have priority over the simulations.
programs=(
  'internal/(api|cli|console|journal/replica|transport/wire)'
  'internal/(deploy|lab)(/.*)?'
  'test/(known|manual|stored)'
)
PROGRAM_PACKAGES=$(IFS='|' && echo "${programs[*]}")
export PROGRAM_PACKAGES
