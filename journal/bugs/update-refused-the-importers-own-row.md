# An update refused the importer's own row

Found by: a tester (clients).

**How it showed.** A host's program had not been identified. Its next copy showed a BIND without its state, and `amend --update` refused the whole file, asking for `updates`.

**Cause.** The importer leaves `updates` empty where it assumes it, and that looked like a row which gives only the software.

**Fix.** Such a row is taken. The host stays opaque until its state comes, as any stored answer outlasts an assumption.

**Test.** `TestTheImportersRowUpdatesAHostThatWasNotIdentified`.

**Cost.** None.
