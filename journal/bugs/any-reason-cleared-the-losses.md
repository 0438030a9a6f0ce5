# Any reason cleared the count of dropped resolvers

Found by: a lead from reading the code.

**How it showed.** Two amendments dropped 9% each without a reason, with a retraction between them (other-reason-resets-losses).

**Cause.** Every amendment with a reason began the count anew, and a retraction always has one.

**Fix.** A reason answers for earlier losses only if their sum needed it. Otherwise it answers only for its own.

**Test.** `TestAReasonForSomethingElseAnswersForNoEarlierLoss`.
