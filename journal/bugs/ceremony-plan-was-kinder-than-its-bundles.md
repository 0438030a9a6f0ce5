# A ceremony's plan was kinder than its bundles

Found by: the review of d138f83, and a tester (clients and connectors).

**How it showed.** The plan had the first bundle's validity, a signer for a bundle that no key-signing key signs, and an overlap of zone-signing keys that no bundle has. A site's freezes and changes of capacity moved to other dates.

**Cause.** Later bundles were not compared with the plan, and only outages were moved to its start.

**Fix.** The plan has the shortest validity. Series of two algorithms that meet do not overlap, and each zone-signing key's life in the plan must be that in the bundles. Otherwise the import is refused, as is a bundle without a key-signing signer. All that happens at a site keeps its date.

**Test.** `TestResponsesBecomeSteps`, `TestResponsesThatWillNotDo`, `TestEveryBundleHasTheZoneSigningKeysOfThePlan` and `TestWhatHappensAtASiteKeepsItsDate`.

**Cost.** Two changes of key size with different overlaps must be imported apart.
