# No host of a private root could be imported

Found by: a whole rollover, tried as a new user would.

**How it showed.** A host whose hints name a private root was `unknown` in every phase, and no option settled that.

**Cause.** The hints were compared with a fixed list of the public root's addresses.

**Fix.** `import state --root` names the root, by its hints or its addresses. The same addresses now decide whether a setting such as `do-not-query-address` blocks the way. A host without hints of its own asks the public root, so it is opaque if another is meant. Trusting any hints beside the plan's keys was rejected: a host with a former server's address would validate.

**Test.** `TestAHostMustAskTheRootThatIsMeant`.

**Cost.** None.
