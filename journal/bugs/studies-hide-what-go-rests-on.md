# `sweep`, `remedy` and the Go API gave a `go` without its promises and assumptions

Found by: the review of d138f83.

**How it showed.** `rehearse` named a promise and an assumed forwarder, and they named neither. `sensitivity`, `diff` and `backout` were as silent.

**Cause.** Their results dropped the report's basis, and only the service worked it out.

**Fix.** `engine.Job.Basis` works it out for the service and the Go API. Each result carries it, and each view prints it. A table on standard output has it as a note.

**Tests.** `internal/cli/testdata/premises.txtar` and `TestRehearseSaysWhatItRestsOn`.

**Cost.** None.
