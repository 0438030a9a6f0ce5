# Revised stakes forgot a cache's clients without users

**Found by** random updates aimed at the largest resolvers, each compared with a fresh count: once in 6,800. No release had it.

**How it showed.** A cache had the right stake, but was no longer marked as shared. Its luck would have been replayed without its pupils, and over fewer hours than in a fresh run. No report was seen to differ.

**Cause.** A cache is in an update's delta whenever its facts differ, but its clients are only if its row does. The revision told that some were missing by their users, so it missed those who had none.

**Fix.** The count has each cache's clients beside their users. A cache in the delta without all of them means a fresh count. The same figure tells when the last client has left, which took a fresh count before.

**Tests.** `TestRevisedStakesKeepACacheWhoseClientsHaveNoUsers`.
