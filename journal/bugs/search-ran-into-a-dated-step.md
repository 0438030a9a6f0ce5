# `sweep --earliest` gave up at a later step that had a date of its own

**Found by:** a tester (clients and connectors). d138f83 has it too.

**How it showed.** `--earliest switch --at revoke=2026-05-01` exited 2 in mid-search, for a date of the switch that nobody had given, although an answer existed.

**Cause.** The range assumed that every later step moves along.

**Fix.** It ends where the steps that move would reach the first that has a date.

**Test.** "A later step with a date of its own ends the range" in `internal/cli/testdata/sweep.txtar`.

**Cost.** None.
