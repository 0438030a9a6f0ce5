# A `no-go` that was too large to play could rest on nothing but an estimate

Found by: the review of d138f83.

**How it showed.** Of 1,847 random inputs that are a `go` when played, 11 were a `no-go` when decided as too large to play.

**Cause.** The records under overload are estimates, and only playing could take a `no-go` back.

**Fix.** Such a phase is `undecided`, with the kind `estimated-breach`, unless it breaks the limits clearly (`judge.Frame.BreaksLimitsClearly`): with a quarter of the overload, counted only in minutes in which 1,000 resolvers fail of it, against four times `after` and `for`, and without the clients of failing caches up to an hour after any overload, if that reached a cache. A tester (load) showed that without this last condition, overload at an unrelated site made a certain `no-go` `undecided`.

**Test.** `TestANoGoThatPlayingDoesNotShowIsUndecided`, `TestAClearNoGoStandsWithoutPlaying`, and `TestDecisionsAgreeInRandomInputs`, which now fails on a false `no-go` that was not played.

**What failed.** No lower bound on the harm was found, so this is a tested rule and no proof. A factor alone would not do: in 21 false ones the worst minute was up to 20,000 times the played one, by the luck of a cache or of a few large resolvers. The rule at first discounted only the height of a storm. Input 6200002, with over 500,000 resolvers, was then still a false `no-go`, because its estimated storm had 3.6 times the played seconds (`TestAnUnplayedStormMustFarOutlastTheLimits`). Making every such `no-go` `undecided` would be sound, but would say nothing of a storm that fails millions.

**Cost.** Rightful `no-go`s of a few resolvers are `undecided` if they are too dear to play, unless [the beginning of a play shows them](storm-behind-caches-was-undecided.md). No example's decision changed.
