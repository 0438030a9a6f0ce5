# A false alarm split the next election

Found by: logging every vote in 90 failovers of real processes at 200 ms, with 1% loss and one slow disk of five.

**How it showed.** Four of the five slowest, of 4.2 to 6.9 s, each took two terms. Two quick replicas stood within 0.1 s of each other, and neither gave way. The slow disk could not break the tie in time.

**Cause.** A replica lets a rival stand first only once a term, since the rival may be deaf. In both that were traced, a follower that had missed some heartbeats, seconds before the leader was lost, had asked for pre-votes and used that chance up. A leader of ten minutes has met many such false alarms. The scripted failovers lose their leader after six seconds and had none, which is why their worst of 1,000 took 2.6 s.

**Fix.** Hearing a leader renews the chance. It changes only when a replica stands, and nothing on a near network.

**Test.** `TestAFalseAlarmCostsNoLaterElection`. Without the fix, 15 of 30 seeds split their votes.
