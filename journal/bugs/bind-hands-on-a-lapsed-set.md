# A BIND cache hands on a set that has lapsed

**Found by:** a tester, with short scenarios for the lab that had chains of caches and kept off no knife edge.

**How it showed.** A signer resumed nine hours after its signatures had expired. Real clients of a BIND that follows RFC 5011 failed for 15 hours more, on both releases, and the model's validated. So did those of an Unbound with fixed anchors. Those of Knot, and of an Unbound that follows RFC 5011, recovered within about two hours.

**Cause.** Only a BIND with fixed anchors was taken to keep an expired set, since a probe replaces it in time. But the root then had no other set, and after a bogus reply BIND waits a whole interval. Unbound's tolerance lets it cache the expired set anew.

**Fix.** Such a cache offers that set until its TTL or that interval ends. Its clients are `unknown` meanwhile.

**Test.** The scenario `bind-keeps-a-lapsed-set`.
