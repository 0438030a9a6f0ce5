# A signal missed its resolver, whose id was spelt in another way

Found by: testers' cases on the real program (port-hides-signal, prefix-spelling-hides-signal, second-spelling-misses-signal, carried-signal-stays-on-small-row, group-in-two-forms-is-doubled, owner-filter-finds-nobody, clients-second-program-misses-signal, clients-file-name-cuts-the-id, clients-owners-table-wants-one-spelling).

**How it showed.** A resolver signalled only the old key, and `revoke` was saved without a reason. Its id or the log had a port, its prefix was in brackets, its address had two rows, or it was the Unbound behind a dnsmasq. The `--owners` table and `verdicts --owner` wanted one spelling, and `import state` named the file `ns1.bank.example` `ns1.bank`.

**Cause.** Five places parsed an id, each in its own way, and what none could read passed for a stranger's name. An imported signal stopped at the first row with its very id.

**Fix.** `population.NameOf` is the one parser. It gives a source (what the root sees), a label (port, interface or program) and a network's length. A signal goes whole to the row with its name, and its keys alone go to every other row of that source, also when it comes in traffic, is retracted or is carried over. An id that begins like an address and cannot be read is refused where it enters. A log keeps its sources in plain form. A file loses only a known extension.

**What failed.** The first fix made each copy a full observation. A tester then had one resolver's sound signal give the new key to its neighbour with a fixed anchor (fixg-twins-signal-clears-a-failure). Now a signal that may be another's counts only against a row (`World.Against`): it gives no key that the row was not seen with otherwise. The same tester found that a row which came after its source's signal never heard of it (fixg-newcomer-misses-earlier-signal), and that `watch` weighed a jump by any one of the rows (fixg-small-twin-takes-the-jump). The carry-over also skipped records whose format had not changed (fixg-last-releases-signal-stays-with-stranger). It now shares signals at every change of model, a newcomer gets the earlier signals, and a jump has the users of all.

**Not taken.**

- Storing ids in plain form: they seed the draws, so every verdict of an old record could move.
- Refusing two spellings at registration: `journal --inputs` of an old record may hold both. Only a signal's row beside another file's row of that source is refused.
- Refusing a signal that fits two ports: an earlier release made a row of each port in a log, so such a record could take no signal again.

**Tests.** `internal/population/name_test.go`, `internal/importer/ids_test.go` and the script `verdicts`. The test that a plain form is its own plain form found three faults in the new parser.

**Cost.** Where resolvers share an address, only their files or a signal under the full id can show a new key. An update with signals lists every id once, even if it has no stranger. Ids such as `192.0.2.1-a` can no longer be registered, though a run that has one keeps it.

**Later.** `udp://192.0.2.7` passed for a name, and `192.0.2.0/25` was a network in which no signal is looked up. Both are now refused where they enter, like any address behind a scheme and any network but a /24 or /64 (`TestAnIdThatNoSignalFindsIsRefused`). Letting a network of any size hear its addresses was not taken: one stranger's signal would give a /16 its key, and nested rows would refuse every import. Records of 42831560 and 2c2f673d with such ids and log sources took the new model, updates, retractions, logs and steps. Their rows get no signal, like any other name.
