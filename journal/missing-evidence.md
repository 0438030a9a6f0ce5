# What to make of evidence that is missing

## The problem

The importer filled every gap with the hopeful default. A BIND whose state showed it stuck was opaque, and the same BIND without its state validated. A forwarder that nobody identified was left out, so a dnsmasq was simulated as asking the root. In a folder, a README with a line that began with "DNSSEC" was taken for dnsmasq's configuration. So an owner did better by sending less.

## The options for a forwarder that nobody identified

| Option | Result |
|---|---|
| Make the row opaque without candidates | Safe, but a host with only the old key is then `unknown`, although it fails whatever its forwarder does. |
| Add an opaque row for the forwarder | A client of an opaque cache is `unknown` even in the baseline, when nothing has changed. |
| Add a candidate that holds only the initial signers | It is `unknown` from the switch on, and still fails if its own keys are stale. |

The first two were reasoned about and not built. The third was chosen. At first a mend installed keys in that candidate too, and so hid the doubt, as did a `repair_after` on the row. The candidate now carries `assumed: upstream`, which mends pass over, and is never repaired.

## Where it still assumes

A single configuration file is often all that an operator has, and is given to ask what those settings would do. Two assumptions are kept for it: a forwarder that it does not name is sound, and a BIND that leaves its anchors to the program follows RFC 5011, as long as no new key has been out for 15 days. Tracked anchors that already hold every key need no state either. In these cases withholding a file can still improve a verdict, so each is named in the row's `assumed` and beside the decision. `needsState` and `link` in `internal/importer` hold them.

`TestWithholdingFilesNeverImprovesAHost` takes 15 copies of machines that would not survive the switch, and removes every subset of their files. None then survives. It cannot cover a drop-in that no other file names, or a second resolver of which no file is left.

## What the operator sets

The note on a host without its state advises `--set updates=automatic`. That went for every row, so following the advice for one host also turned its neighbours' fixed anchors, stuck states and missing includes into healthy rows. `--set upstream=sound` likewise cut the links to imported caches that were known to be stuck. Both now only fill gaps. A table by id still overrules what one host's files show.

## A wrong turn

The first version cleared `updates` for an assumed host after the doubts had made its row opaque, which turned a configuration that Unbound refuses into a healthy row. An existing example caught it. Doubts are now applied last.
