# The API ignored parts of a request

Found by: a tester (clients).

**How it showed.** `steps?dry_run=true` saved the step. A population sent as an object lost its fields, and was a false `go`. A filter with a stray `%` matched everybody. A `run` in the body that differed from the path's was overwritten. An unknown route was answered in plain text.

**Cause.** Only some routes checked their query, malformed pairs were dropped, and a manifest was decoded leniently.

**Fix.** Each of these is refused with the usual error. Refusing every `seed` beside `seeds` was tried and undone, since the released commands send their default, 1, with them. It is refused unless it is 0, 1 or the first of `seeds`.

A tester of the fix found that the repeat of a saved request got 400 if it had such a part, as after an upgrade. Nor did that refusal hold for an earlier copy under another id. A request whose body can be read is now refused through the ledger, like any other.

**Tests.** `TestNoPartOfARequestIsIgnored`, `TestASeedThatContradictsTheSeedsIsRefused` and `TestARequestWithAStrayPartIsACopyOfItsWrite`.

**Cost.** A program that sends a parameter which the route does not take now gets 400.
