# A panic in a request's goroutines would have ended the replica

Found by: the review of d138f83, by reading.

**How it showed.** No input is known that causes one.

**Cause.** A handler's panic was caught, but not that of the goroutines which read an inventory, upload blobs, solve a load, compare runs or write an export.

**Fix.** They run in a `parallel.Group`, in which a panic is an error.

**Test.** `TestAPanicInLimitedIsAnError`.

**Cost.** None.
