# A cold start during a removal

If the power fails before the others know that a replica's removal is committed, they wait for that replica. `cluster remove` has then not succeeded, and says to keep its disk. Could they go on alone, if each holds the entry?

Not on what they know. Take replicas A, B and C, and an entry that removes A:

1. B leads in term 1, appends the entry, and is cut off.
2. A and C elect A for term 2, and save a write.
3. C comes back from an image of term 1, and takes the entry from B, which still thinks that it leads.
4. The power fails, and only B and C start.

Both hold the entry, and both are in its term, just as if it had been committed. If they went on, the write would be lost, with only one bad disk of three. Only A can tell the two histories apart.

A leader that removes itself may be an exception, since every replica has then held the entry. But no entry names the leader that appended it, and that rule has no proof. The wait stays.

## A `remedy` that seemed to stall

`TestTheRulesOfAChange` once said that a `remedy` made no progress, on a machine with a load of 450. The coordinators' logs show no stall: in its last ten seconds it went from its 27th candidate to its 44th, and the test's time ran out.
