# A neighbour's signal ends a lack on the next day

Found by: a tester of the gate.

**How it showed.** One address of a /24 row signalled only K1. The next day it was silent, another signalled both keys, and `revoke` needed no reason.

**Cause.** [An earlier fix](neighbour-hides-lack.md) kept a row's addresses apart only within a day.

**Fix.** A lack lasts until its own address signals again, or the row is observed.

**Test.** `TestOnlyItsOwnSignalEndsTheLackOfAnAddress`.

**Cost.** A resolver that is mended and also moves within its prefix lags until it is observed. A finding that is posted without its log names only the row, so any address still ends its lack.
