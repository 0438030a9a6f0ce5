# The importer counted anchors that the program ignores for their digest

Found by: a tester (importers).

**How it showed.** An Unbound with the old key as SHA-256 and the new one as SHA-1 validated in every phase. Unbound 1.17.1 fails once the new key signs alone. So it does if only the old key also has SHA-384, or if the new key's SHA-384 is wrong.

**Cause.** Digest types were weighed only within one key. Unbound picks the highest type for all of a zone's DS anchors.

**Fix.** A row has only the anchors that the program uses, and a note names the rest. BIND 9.18 was run too: it ignores SHA-1 beside a stronger digest or a whole key, and uses SHA-256 beside SHA-384. The other programs were not run, and all their anchors count.

**Test.** `TestHosts/obstacles.txtar`.

**Cost.** An Unbound with SHA-384 anchors is unknown until the plan has the whole keys, even if it also has SHA-256.
