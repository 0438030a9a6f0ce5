# A merged row with an earlier date erased a resolver's history

Found by: random histories of four updates in any order, two of them under 2ef3e40e.

**How it showed.** A resolver was seen without K2 on day 100, and a row of day 22 came afterwards. Carried over, it validated. A fresh record fails it.

**Cause.** That release dropped the later look. The carry-over found no update that could do so, and made the whole row the registered one. That lost the look, and gave every default a date.

**Fix.** Such a row is an update. Nothing shows whether it was a correction or only late, so a dropped look stays if it is bad news, and a setting that the two rows dispute has both values.

| Validate when carried over, but not in | Before, of 2,000 | Since, of 6,000 |
|---|--:|--:|
| A fresh record | 35 | 13 |
| A fresh record, nor on the old release | 17 | 4 |

Those that validate in both and not when carried over went from 28 to 31 of that 2,000.

**Wrong first try.** Giving all of the row's settings the dropped date let them outrank a third row between the two.

**Rejected.** Keeping every dropped look would bring back a good one whose mistyped year had been corrected. It would outrank all later evidence.

**Left open at first.** Format 2 stored the same bytes for a dated row without keys and for one that repeated the last keys. The carry-over takes it for a look, as that release did. The four all have such a row, and so does the one history in 6,000 with rising dates. That one validates in a fresh record too once the row repeats the keys. Taking no such row for a look would lose real sightings. In each of the other nine, a backdated row had moved or dropped a good look.

**A second attempt.** A row that changed a setting is the usual one without keys, and a new key is the only news that helps much. So such a row no longer shows a new key again. In 6,000 histories of three updates with rising dates, two in seven of them without keys, that took those that validate only when carried over from 27 to 3. Those that validate only when fresh went from 216 to 242, since some rows had really repeated the keys. A fresh import gives that back.

Two of the three have a row that only repeated a setting. That is stored like a row with nothing but its date, which is a look in a fresh record too, and like each day's import. In the third the invented look lacks the new key. Dropping such a look could erase bad news. Simulating both readings would make the row opaque, and so all its clients `unknown`.

**The cure.** The bytes cannot tell the two rows apart, so both count. The record without any such look is [a forecast](../forecasts-keep-their-veto.md), up to the next look that is sure. That takes away `validates`, leaves `fails`, and makes no row opaque. It goes by marks that the carry-over has always stored, so it also holds for records that an earlier release carried over. It costs an `unknown` where only a repeated look shows a resolver to be sound, until its next import.

**Tests.** `TestABackdatedMergedUpdateLeavesBadNewsAndRivals`, `TestAMergedUpdateOfASettingShowsNoNewKeyAgain` and `TestAMergedUpdateWithoutKeysIsNoLook`.

**The rest were traced.** Of 7 histories in 12,000 that validated only when carried over, six were right: the fresh record is needlessly `unknown` on its first day, for a blank `software` in an undated update. Without such cells, 60,000 histories gave two more.

| What happened | Fix | Test |
|---|---|---|
| A backdated row of a setting dropped a good look and brought none. An undated lack then stood for the start, and not for a lost key. | Only a row with keys corrects a look. | `TestABackdatedMergedUpdateOfASettingCorrectsNoLook` |
| A lack that was entered later lay between a look and its doubtful repeat, which then passed for sure. | A new key that is back counts as a repeat. | `TestALackThatIsEnteredLaterMakesNoMergedLookSure` |
| A possible repeat disputed a change of program. | [A bug of its own](a-repeat-hid-a-disputed-change.md) | |
| An undated update gave only an image without the new key. The carry-over added the row's state to it, which made it a look, and an older image that was entered later outranked that. | Such an update shows no state. A resolver that follows RFC 5011 may then be `unknown` until its next import. | `TestAMergedImageWithoutADateOutranksAnOlderLook` |
