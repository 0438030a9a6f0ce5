# Each interface chose its own seed, day and owners

**Found by** a program that read `owners` and `explain` over HTTP, and by comparing pages in Chromium with the commands.

**How it showed.**

- Over HTTP, `owners` called a resolver broken, and `explain` said that it validates.
- A phase's page had 20,000 users affected on "the worst" seed, where `report --phase` had 80,000.
- The exported record had no statuses, and said that nobody was in trouble beside a contradicted owner.
- The resolver that a saved lag names "validates in every phase", and its owner came last, with no users. An overdue owner "keeps a promise".
- Where only a stolen key made a `no-go`, the owners of a harmless outage came first, and those who trust the key did a harm of 0.

**Cause.** The command, the routes and the console each had their own code to pick a seed, and three of four callers set the day. A story was only a replay, which knows nothing of the record. A risk counted for the rest of the plan, and of that a stolen key in the last phase has none.

**Fix.** [One function for each question](../one-answer.md).

**Tests.** `TestAllFourInterfacesAgree`, `outstanding.txtar` and `TestWhereAStolenKeyDecidesThoseWhoTrustItComeFirst`.

**Cost.** Over HTTP, `explain` needs a coordinator for a run with saved signals. A command or console of the last release that asks an upgraded cluster for the story on a run's first seed gets that of the worst.
