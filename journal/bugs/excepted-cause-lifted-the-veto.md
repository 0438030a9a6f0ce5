# An excepted cause lifted a forecast's veto

**Found by** a tester who tried to break [the veto](../forecasts-keep-their-veto.md).

**How it showed.** The limits except `validation-off`. A bank with a fixed old anchor has failed since the switch, and a new copy shows that its owner has turned validation off. That was taken for all time, so the weeks of `stale-anchor` became an excepted cause and the switch a `go`.

**Cause.** A forecast's trouble was added only where the account had none.

**Fix.** Where it has one, that may have the forecast's causes too.

**Test.** `TestAnExceptedCauseLiftsNoVeto`.

**Cost.** Not measured.
