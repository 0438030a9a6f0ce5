# Denials added no load

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** One TCP query a second served the denials of 100 million users, and the run was a `go`.

**Cause.** Only queries for the key set were load.

**Fix.** `engine/denials.go` bounds the denials that need TCP by everybody's users, adds them to `needed`, and takes back a `go` without room for them. Counting those over UDP too was rejected: they are the everyday load that a plan's capacities already leave out.

**Test.** `TestAGoNeedsRoomForTheDenialsThatTakeToTCP`. At first `size` found no capacity for such a run: `TestSizeMakesRoomForDenials`.

**Cost.** A pass over the population, if any denial may need TCP. The rate is an assumption. The records still say `validates`: only the decision changes.

At first the comparison with the plain scheduler excused any such `undecided`. It now confirms the site's capacity and the key set's load itself. It has no denials, so their number is checked only against figures worked out by hand.
