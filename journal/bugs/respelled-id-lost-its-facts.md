# A new population lost the facts of an id in another spelling

Found by: reading `Replace`, which matched ids exactly.

**How it showed.** An update made `ns.example` manual. A new population called it `NS.example.`, and it validated.

**Cause.** The old spelling counted as dropped, and the new one as a newcomer. Only updates checked spellings.

**Fix.** Both now use one check. A population is refused if it has, in another spelling, an id whose facts it would drop.

**Test.** `TestANewPopulationLosesNoFactToAnotherSpelling`.
