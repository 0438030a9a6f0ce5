# Some promises slipped and still held

Found by: reading the rule on slips, and trying each doubt on 40 manual resolvers of one owner. The switch is between the two dates.

| Promises, in order | Validated | Cause |
|---|--:|---|
| Late, early, and late again | 40 | `--add-population` took the third for a repeat of the first, and saved nothing. |
| All early, then half late | 17 | Those outside the new share never saw the second mend. |
| An install early, then late for half | 25 | Likewise, for the install's own share |
| `anchors`, then the same in another order or as `installs` | 40 | `anchors` was compared as text, and only with itself. |

**Fix.** A file is a repeat only if its mends are their owners' last. One more copy of a mend may not act in the past. A slip is taken from what the later mend states, before any share is drawn, and `anchors` slips as the install that it is.

**Left as it is.** `add_keys` and an install are different work, and an owner may promise one after the other. So neither postpones the other.

**Tests.** `TestAPromiseIsNoRepeatIfItPostponesALaterOne`, `TestAPromiseSlipsInEveryFormAndForASmallerShare`.

**Afterwards.** That fix took every promise but an owner's last for a new one, and CI's `TestARepeatedAdditionSavesNothingHoweverLate` failed: a late copy of the first date brought it back. A known promise is now added again only if that postpones a later one. [That was not enough](copy-of-a-promise-brought-it-back.md).
