# Opening a damaged replica file could end in a panic, or never end

Found by: the review of d138f83.

**How it showed.** `TestDamageIsNoticed` ended in a nil pointer panic in 2 of 4 runs of the whole suite on busy cores.

**Cause.** With `NoFreelistSync`, bbolt finds the free pages by checking the tree in a goroutine of its own. At the first
fault the caller panics and `disk.guard` recovers, but that goroutine goes on with a closed transaction. `DB.Update` does
the same after a panic in a write.

**Fix.** `disk.verifyTree` checks all that bbolt's walk does, with bounds, before bbolt follows any page. A write uses
`Begin` and `Rollback`, which walk nothing.

**Test.** `TestDamageToTheTreeIsFoundBeforeBoltMeetsIt`. Without the fix it did not fail in the ordinary way: it ran for
513 s until it was killed. It includes a page that is its own child, which bbolt's cursor follows for ever.

**What failed.** bbolt 1.5.1 has the same `freepages`. `Tx.Check` is no way out, since it calls that first.

**Cost.** Opening reads the first 4 KiB of each page once more.
