# A replaced machine began an empty journal

Found by: a test of the operator's tools, on real processes.

**How it showed.** The only replica's machine was lost, with its data and its member's folder. The replacement was set up from the authority's copy of that folder, and began an empty journal under the cluster's name, although its coordinator had run all along. `backup` called its 0 runs intact. All three of three replicas did the same.

**Cause.** The only evidence of a history was the file `founded` in the replica's own copy of its folder. A coordinator was asked only whether the replica's key was revoked, and a lone replica asked nobody.

**Fix.** Every member keeps that file once it has heard from a caught-up replica, and says so in a header of each call and answer. Whoever reads the header remembers in turn, so there is no list of who asks whom. A founder gives no vote to an empty log once anybody has told it, even with `--found`, and its refusal names them. It also asks the coordinators, which may not have its address. A lone replica listens as long as several do before it makes its file. `restore` and `cluster recover` leave a log that is not empty, so the rule never meets them.

**Rejected.** A question to the coordinators alone misses the case where the coordinator shared the lost machine. A worker has no port, so it has to be heard.

**Found in the fix.** A worker whose link and wait for news were opened before the founding got no header for 30 s. A node now also remembers once it has read the revoked keys, which it does before it uses a link (`TestAWorkerRemembersAJournalThatItHasRead`).

**Tests.** `TestSlips` now ends with every machine replaced, and catches the deliberate bug "found a journal that a coordinator remembers". `TestNewMachinesFoundNoJournalThatAMemberRemembers` has a restarted coordinator or worker as the only witness.

**Cost.** The very first start of a lone replica under `serve` takes 2.5 s longer. A worker that reaches no replica at all tries one every second, where it used to slow down to 8 s.

**Still open.** If no member that remembers is in touch during those 2.5 s, the replacement's files, command and messages are those of a first start (`nobody-in-touch-remembers` in `test/known`). A lone replica also founded one when its only witness was a worker 0.6 s away, or a coordinator a second away that started just after it. Images of founders that no later replica reaches, or whose program is older than 2c2f673d and heeds no call, are the same to each other as on the day of the image (`TestImagesOfFoundersThatHearNoCallBeginNoSecondHistory`). A member of 42831560 says nothing.
