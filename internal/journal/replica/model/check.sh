#!/usr/bin/env bash
# Model-checks the start-up rule, changes of the voters and replacements, and shows that each weaker rule fails.
# Needs spin and gcc.
#
#   check.sh        about four minutes and 2 GB
#   check.sh deep   adds larger bounds; about 40 minutes and 10 GB
set -euo pipefail
models=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# expect holds|fails DEFINITION... searches every state that the definitions allow.
expect() {
  local want=$1 got=incomplete
  shift
  spin "${@/#/-D}" -a "$model"
  gcc -O2 -w -DSAFETY -DNOREDUCE -DHC4 -DMEMLIM=16000 -o pan pan.c
  ./pan -n -m100000 -w27 >out || true
  if grep -q 'pan:1: assertion violated' out; then
    got=fails
  elif grep -q 'errors: 0' out && ! grep -qi 'not completed\|depth too small' out; then
    got=holds
  fi
  printf '%-10s %12s states  %s\n' "$got" "$(awk '/states, stored/ { print $1 }' out)" "$*"
  [ "$got" = "$want" ]
}

model=$models/twins.pml
expect fails BOTH_COUNT
expect fails PLEDGES BROKEN_PLEDGES
expect holds PLEDGES

model=$models/members.pml
expect fails LEARNERS_NEVER_STAND
expect fails NO_KNOWN_ROSTER MOST=4 REMOVALS=2 ENTRIES=3 RESTARTS=3
expect holds PLEDGES MOST=4 REMOVALS=2 ENTRIES=3 RESTARTS=3
expect fails OLD_VOTERS_SUFFICE
expect fails PROMOTE_WITHOUT_ALL NO_KNOWN_ROSTER
expect fails TWO_AT_ONCE FOUNDERS=5 REMOVALS=2 ENTRIES=3 RESTARTS=0
expect holds PLEDGES MOST=5 NO_KNOWN_ROSTER # Growth alone needs no folder.
expect holds PLEDGES MOST=4 REMOVALS=2 ENTRIES=3 TERMS=2 RESTARTS=1

model=$models/startup.pml
for weaker in PLAIN_RAFT EMPTY_ONLY ALL_BUT_ONE UNGATED_VOTES UNGATED_ACKS UNGATED_READS NO_MARKER; do
  expect fails $weaker TERMS=2 RESTARTS=2 SLOW=0
done
for weaker in NO_BOOT_CHECK SAME_TERM_AGAIN; do
  expect fails $weaker TERMS=2 RESTARTS=1 SLOW=1
done
for weaker in ANSWER_UNSAVED COUNT_UNSAVED; do
  expect fails $weaker UNSAVED TERMS=2 RESTARTS=2 SLOW=0
done

expect holds PLEDGES UNSAVED TERMS=2 RESTARTS=1 SLOW=0
expect fails NO_COLD_START PROGRESS ENTRIES=3 TERMS=2 RESTARTS=2 SLOW=0
expect holds PROGRESS ENTRIES=3 TERMS=2 RESTARTS=2 SLOW=0
expect holds TERMS=2 RESTARTS=1 SLOW=1

if [ "${1-}" = deep ]; then
  expect fails PLEDGES PLEDGE_IN_ANY_TERM TERMS=2 RESTARTS=2 SLOW=0
  expect holds PLEDGES PROGRESS ENTRIES=3 TERMS=2 RESTARTS=2 SLOW=0
  expect holds PLEDGES TERMS=2 RESTARTS=1 SLOW=1
  expect holds UNSAVED PROGRESS ENTRIES=3 TERMS=2 RESTARTS=2 SLOW=0
  expect holds UNSAVED TERMS=2 RESTARTS=1 SLOW=1
  expect holds TERMS=3 RESTARTS=2 SLOW=0
  expect holds TERMS=3 RESTARTS=1 SLOW=1
  expect holds TERMS=2 RESTARTS=2 SLOW=1
fi
