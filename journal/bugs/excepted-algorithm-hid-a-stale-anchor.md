# An excepted algorithm hid a stale anchor

**Found by:** a tester, with random pairs of runs. The second of each had one more fault, whose cause both excepted.

**How it showed.** Boxes with only the old key were a `no-go`. If they could not verify the new key's algorithm either, and `unsupported-algorithm` was excepted, they were a `go`. So it was with `too-many-anchors`.

**Cause.** The twin kept its program's profile, and so had the same fault.

**Fix.** With those causes excepted, the twin's program verifies every algorithm, or takes any number of anchors.

**Test.** `TestNoExceptedLimitOfAProgramHidesALackOfTheKey`.

**Cost.** None that could be measured with 300,000 resolvers, of which two thirds lack the algorithm. The twins of one profile share its copy, and so their class.

## An excepted lack of the key hid overload

A resolver that lacks the key keeps that cause while its site drops every query, and so did its twin. With that cause excepted, 300 boxes at a site without capacity were a `go`, and a `no-go` once they had the key.

| Option | Result |
|---|---|
| Play a twin that still has an excepted cause again, as a permissive one | It showed `validation-off` throughout, and no drop. |
| Doubt all excepted users while any site drops a query | Not built. One burst would undo the exception. |
| **Play it again with every key as a fixed anchor, and no observation** | Kept. Only its failures of overload are used, and only as doubts, since it fetches at other times than the resolver would. Its program takes any algorithm and any number of anchors, so later phases' keys do nothing. |

**Test.** `TestAnExceptedLackOfTheKeyHidesNoOverload`.

**Cost.** A third play of each such resolver. A tenth of `halvard` with three such causes excepted took 64 to 67 processor seconds, against 59 to 65, with the same margins.
