# BIND's signed key response was read as one zone

**Found by** trying the formats that public tools write.

**How it showed.** `check --against` merged all the slots of a response from `dnssec-ksr sign`. It then found two signers and early expiry in a correct response, and advised against publishing it.

**Cause.** BIND heads each slot as Knot does, but with the digits of a date where Knot has seconds. The pattern took at most 11 digits, and a head that did not match was only a comment.

**Fix.** Any head with a number begins a slot, and one whose time cannot be read is refused. A response from the real 9.20.30 now gives its four slots.

**Tests.** `TestSignedSetsAsToolsWriteThem`, `TestASlotWithoutATimeIsRefused`.
