# A forwarder that had fallen back was said to fail whatever was dropped

**Found by** case 1012 of `TestNoFailureIsSureThatAChangeOfASiteMayEnd`, 1 of 300. The fault needs no change of a site, only a root that fails a forwarder which its cache would serve.

**How it showed.** After the play's end, a `forward_first` BIND without TCP was `fails`, of `response-too-large`. In the whole play it validated.

**Cause.** It asked the root only because it, or its cache, lacked the new key, which a drop could have given it by moving a probe. That doubt was kept only for the causes that name a key or a cache.

**Fix.** A resolver that has fallen back inherits its caches' doubt, whatever it then fails of. If it has rejected their set and follows RFC 5011, it has that doubt itself.

**A wrong guess.** That the cache's doubt was enough. The forwarder's own lack of the key had no cause on record, since no reply of the root ever reached it.

**Test.** `TestNoFailureIsSureOfAForwarderThatItsCacheMightHaveSpared`.
