# One objection replaces another unnoticed

Found by: a review of the seal.

**How it showed.** With a shared certificate and no `--seal`, a reason that was written for lost users also passed a loosened limit that had taken their place.

**Cause.** The ledger noted only the objections that it finds itself.

**Fix.** Each amendment and finding brings along what the service found before it.

**Test.** `TestAReasonWithoutASealAnswersNoObjectionThatReplacedAnother`.

**Cost.** An amendment before an irreversible step waits up to two seconds for that. If it takes longer, a later reason needs `--seal`.
