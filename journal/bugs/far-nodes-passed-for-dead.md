# From afar, healthy nodes passed for dead

**Found by:** a test of the operator's tools, on real processes behind proxies that delay each pair of members.

**How it showed.** From a round trip of 350 ms, `status` called every node down, although writes worked. `cluster recover` then began a second history beside the working one. With one coordinator at 400 ms, `rotate --finish` never ended, and the near coordinator could not be removed. At a second, a replaced lone replica founded an empty journal although its coordinator remembered one.

**Cause.** A question that needs no quorum had one second, and more only for the distance between the replicas. A first call takes three round trips of the caller's own. The lone replica also cut its question off after 2.5 s.

**Fix.** The question adds `wire.Reach`: three of the caller's measured round trips, or the time that a dial may take if the process has yet to try that address. A lone founder hears its first question out, as several do.

**Rejected.** Timing the TCP connection would tell a frozen node from a far one sooner, but a tunnel or proxy answers that at once. A longer wait for every question would slow each survey while a node is frozen.

**Test.** `TestAFirstQuestionWaitsForAFarNode`, each of whose three parts was seen to fail before.

**Cost.** A process's first question to a frozen or cut-off node takes 3 s, where it took one.
