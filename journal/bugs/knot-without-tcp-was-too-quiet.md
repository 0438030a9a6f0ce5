# A Knot without TCP was too quiet

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** 100 Knots whose TCP was dropped were said to need 152 queries a second. The lab had measured 4,300.

**Cause.** Each uncached name counted as one query. Knot sends 43, and PowerDNS 4 to 6.

**Fix.** The settings `queries_without_tcp` and `most_without_tcp`, chosen so that no figure of the lab's table is above the model's.

**Test.** `TestAProgramWithoutTCPIsAsLoudAsTheRealOne`.

**Cost.** A Knot with 6,000 users is overstated 2.5 times. A small opaque resolver without candidates counts as nine times as loud as before.
