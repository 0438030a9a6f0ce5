# The budget of a fuzzed input counted its wait for a processor

**Found by** `FuzzBIND` and `FuzzKnotLua` on a machine with a load of 400.

**How it showed.** Two seeds took 10 and 12 s of the 10 that an input may.

**Cause.** The budget was in wall time, and the test had a thirtieth of a core.

**Fix.** The same 10 s now count the processor time of the whole process, its collector included. That is no more than an idle machine's wall time only if the parser sleeps, which none does. A parser that blocks still ends at the timeout of `go test`.

**Test.** The fuzz tests themselves. None was added.

**Cost.** None to the product, since only test code changed.
