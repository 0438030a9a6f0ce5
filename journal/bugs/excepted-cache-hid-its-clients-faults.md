# A cache that the limits except hid its clients' own faults

**Found by:** a tester (clients and connectors). It was in d138f83.

**How it showed.** With `except: [upstream-failing]`, a cache and its dnsmasq clients that all lacked the new key were a `go`. Mending the cache made that a `no-go`.

**Cause.** A resolver has one cause at a time, and one that gets no key set never tries its anchors.

**Fix.** While its servers fail it, a failure also notes what a sound set would meet: its anchors, its path, its clock, or validation that is off.
If the limits except its caches' cause and not that one, it counts under that. Behind an excepted fault of the root, or with anchors that are not known, it is in doubt.
Its record keeps the cause that its users meet.

**Test.** `TestAnExceptedCacheHidesNoFaultOfItsClients`.

**What was rejected.** The same rule for a resolver's own excepted causes. A wrong clock also keeps it from learning a key, so `except: [clock-error]` would then except nobody.

**Cost.** Within model 4. A client that missed a key only because its cache was failing now counts too, since it fails once the cache is back.
