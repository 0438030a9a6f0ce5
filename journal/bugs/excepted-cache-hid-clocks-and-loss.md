# A cache that the limits except still hid its clients' clocks and packet loss

**Found by:** a tester (the model's fixes), in [the first fix](excepted-cache-hid-its-clients-faults.md).

**How it showed.** With `except: [upstream-down]`, a client whose clock was 15 days ahead, or that lost every packet, was a `no-go` behind a sound cache and a `go` behind one that was off.
One that was born too late counted as `missed-sightings`.

**Cause.** The hidden cause knew only of a fixed offset that rejects every set, and had its own short list of reasons for a missing key. Lapses were noted only while nothing failed.

**Fix.** The clock is held against the sets of each second, with its drift and whether it has been set. A missing key is explained by the rule that explains a real failure. Lapses are noted behind failures too.
A `loss` of 100% counts, and one that takes most fetches is a doubt.

**Test.** `TestAnExceptedCacheHidesNoClockOrLossOfItsClients`, and `TestAnExceptedCacheHidesNoFaultOfItsClients`.

**What was rejected.** A doubt for any loss. A slight one fails a resolver for a tiny share of the time, and would leave every lossy fleet `undecided`.

**Cost.** Within model 4. Records do not change, only what the limits count.
