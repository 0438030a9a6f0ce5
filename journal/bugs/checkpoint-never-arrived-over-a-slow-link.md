# A replica that needed a checkpoint never caught up over a slow link

**Found by** a tester (core). Release d138f83 has it too.

**How it showed.** A replica with an empty disk had not fetched a journal of 2.7 MB after 150 s at 8 Mbit/s, with a deletion every 5 s. At 2 Mbit/s it had not after 200 s, without any load. Nothing was logged.

**Cause.** The leader withdrew its offer one second after it had *queued* a page, which takes longer than that to cross such a link. The next checkpoint was then no longer put off, so the download began anew. Each new offer also made the follower ask for the same page again, and the copies filled the link.

**Fix.** The offer's timer does not run while the transport has a page for that follower queued or in a post (`SendingPage`), unless the follower has been silent for 5 s. A failed post ends the wait, so a lost page is still sent again after a second. The two cases now take 5 s and 18 s. No message has changed, and only the leader needs the fix.

**Tests.** `TestAnOfferStandsWhileAPageIsOnItsWayToALiveFollower` has a lost page and a frozen follower as twins. `TestAReplacementCatchesUpOverANarrowLinkWhileBlobsAreDropped` uses the real transport.

**Rejected.** Time in proportion to a page's size: every lost page would cost 9 s, and a page can wait behind other messages. Refusing to queue a page twice: without the new offers, nothing asks for it again.

**Cost.** A follower that freezes during a page puts off the leader's checkpoint for 6 s rather than 1 s. The bound of sixteen times the log's usual length still holds.

**Still open.** While Raft probes a follower that the log still reaches, it repeats its first entries, up to 1 MiB, at every heartbeat. On a slow link those copies fill the queue of 8 MiB, and all else waits. A first draft of the second test met this: at 2 Mbit/s it caught up after 48 s, with 6 s worth of data.
