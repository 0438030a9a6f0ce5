# The lab began a resolver without the initial signer that it was later seen to have stored

**Found by:** the developer, in a held-out run of the lab (`unbound-86` of seed 51200, Debian 12).

**How it showed.** An Unbound with `anchors: [other]` was seen on day 9 with K1 in its state. The real one failed until then in all five repeats, where the model said `validates`.
Its caches played no part. At d138f83, the lab and the model agreed.

**Cause.** The lab's. By [the rule for dated evidence](../../docs/concepts/evidence.md#dated-evidence), it has had that key all along, and its image does not count. The lab started it
from the image, from which it could never have learned K1, and wrote the state only on day 9. So it tried a resolver that was mended on that day, which nobody had described.

**Fix.** Where the image has no initial signer and the first dated state has one, the resolver begins with a state that holds it. The scenario now agrees.

**Test.** `TestAResolverBeginsWithAnInitialSignerThatOnlyItsStateShows` in `internal/lab/rig`.

**That fix left out every resolver with an install.** The developer found that in the next held-out run (`bind-147` of seed 61300, Debian 12), whose install came 54 days after the
observation. Only an install before a resolver's birth reaches its state, so now only that keeps it on its image. The scenario agrees, and the test has all three kinds of install.

**Limits.** That it had the key all along is the model's assumption, which no trial can confirm. One with an install before its birth or `state: lost` still begins from its image.

**Cost.** None.
