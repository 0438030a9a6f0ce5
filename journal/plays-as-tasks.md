# Plays as tasks, and their legs on a shelf

## The problem

At 2c2f673d the leader conducted every play, held a `go`'s lotteries in turn, and ran the checks of luck, the polls and the count of denials by itself. On 32 workers that left 9 s of a 29 s `go` outside all rounds. Its checkpoint was one value for the whole inputs, so an amended plan found nothing.

## The design

- **A `Play` is task, checkpoint and result in one type.** It holds the lottery, where sites may be short, the census's terms, the first phase that is no go, and a *leg* for each phase so far. `Job.Conduct` takes any `Play` to its end, in any process.
- **Each leg goes on a shelf** under the hash of its phase's key and of what the play was given up to that phase. The census goes there too. A lost leader's successor and an amended plan take the same path: they rehearse from the top, and find the work done. That deleted the checkpoint's own record of trials and findings.
- **Errands** are rounds with positions of their own: the poll, the largest stakes, other lots, other hours and denials. They travel as any task does, so the cluster needed no change for them.
- **Early plays.** With idle threads, further lotteries begin on a guess: that with the most load beside the records' play, and two more after it. Beginning all three at once [starved the first](scheduler-on-machines.md). A leg is used only if its key is the one that the real order has.
- **Guesses replaced batches** (5011b211). The lotteries are taken strictly one at a time, and each is looked up among those that are under way. A guess is played at once, and judged once it is wanted as things stand. So there is one mechanism for early plays and for plays side by side.

**Not built:** beginning that with the most load beside the records' play on a single machine, where no thread is idle for long. It would take about a quarter off a `go`, and add as much or more to a run that overload makes a `no-go`. Of 21 random workloads of 40,000 resolvers at 2% (`random-8801` to `-8824`, of which three did not end in a minute), six were a `go`, and 15 had a `no-go` in a phase with drops. A poll without drops cannot tell those apart.

Two things kept a leg from being a function of its key.

- *Whether an earlier phase is no go* decides what happens when the budget runs out. With that in the key, most guesses and reuses would miss. So it is stored in the leg, and compared only once the budget has run out.
- *Where a further lottery begins* depended on the first drop of the lottery with the most load, so each waited for that one. Now that drop counts only if it lies at least 150 fetches after the records' first shortage. Otherwise they begin where the records' play does, which is known after the census.

## One round at the budget's end

A `no-go` used to have three full rounds: an interim, the review that ends the play, and the records. Unless the interim had shown a breach, in which case it had two.

- No poll is held if the play's budget would run out within four seconds.
- The review judges only as many shards as the poll says will break the limit, twice over, against everybody's users. Further resolvers can only add harm, so a breach among some is a breach. If they show none, all are judged as before.

**Rejected:** letting the round of the records serve as the review. It keeps its blocks under the phases' keys, and they would be wrong if the play went on. Without keeping them, the first reader would pay for the round.

`TestABreachThatHasBeenToldIsNotJudgedAgainAtTheBudget` went with its rule, since a conductor does not know what the leader has told. `TestAFewShardsShowAClearBreachAtTheBudget` takes its place.

## What a moved date costs

`halvard` at 2%, in one process, in core-seconds, at da124e03 and so before any other speed work:

| | First rehearsal | `destroy` a day later |
|---|--:|--:|
| Censuses | 7.7 | 7.1 |
| The records' play | 38 | 20 |
| The records | 21 | 22 |
| The play with the most load | 97 | 25 |
| Its decisions | 23 | 22 |
| Two more lotteries, and their decisions | 60 | 0 |
| Stakes and luck | 3.7 | 2.5 |
| All | 250 | 99 |

That is 0.40, against 0.94 before and a target of 0.25. What is left is four passes from the origin: two casts and two rounds. The changed phase, `remove`, begins with a short overload, so its play must be held again.

**Considered and not built:** keeping the part of a leg before the phase's old end, and passing over the rest by a census. A fresh run plays that time, because its troupes are there already. A resumed one would rest on the census's sample instead, so the two could differ, however seldom. Making the fresh run look too would cost it 7%. [Trails](trails.md) later did it without a census.

## Checks

`TestReuseAndSideBySidePlaysChangeNoByte` rehearses random storms after a random amendment, with three budgets. Every task and play is encoded on its way, and four plays go at once. Reports and shares must equal those of a fresh run in one process.
