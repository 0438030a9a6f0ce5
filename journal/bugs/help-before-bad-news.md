# An amendment that comes before the bad news needs no reason

Found by: the property test of the order of writes, and a tester of the gate.

**How it showed.** A bank got a fixed anchor for K2, and was then said not to follow RFC 5011. The gate was open, although the other order needs a reason. A shortened `end` hid a later failure likewise.

**Cause.** The ledger sees a turn only between two reports that it has had.

**Fix.** The service judges the record again without the settings of each update, and under each earlier plan. It first simulates only the resolvers that the update touched.

**Test.** `TestAnAmendmentThatMakesUpForLaterNewsNeedsAReason` and `TestAHelpfulSettingThatComesBeforeTheBadNewsNeedsAReason`.

**Tried first.** Leaving out one amendment at a time missed two that each make up for the same news.

**Cost.** A replica may simulate the whole population once for each such amendment, after each change of inputs. Trying every update made each report slower than the last, so only the 16 largest are tried, within 131,072 resolvers.

**An older lead.** One random history once passed the gate of before these changes wrongly. Its seed was not kept, so it cannot be traced. The test of orders now demands equal objections, and not only a closed gate.
