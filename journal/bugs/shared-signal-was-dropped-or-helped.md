# A signal that two rows share was dropped, or helped one of them

Found by: a tester's cases on the real program (fixe-twins-drop-signal-of-stolen-key, fixe-twins-drop-signal-without-signer, fixe-late-twin-leaves-signal-with-first-row, fixe-later-key-backdates-twins-signal). The fix of [one-name-had-two-spellings](one-name-had-two-spellings.md) caused them, and no release has them.

**How it showed.** An address with two rows signalled a stolen key long after its revocation, or no key that signs, and both rows validated. A fixed anchor got the new key from its neighbour's signal if the neighbour's row came later, or if it was itself seen with that key later.

**Cause.** `World.Against` knew one kind of bad news, the lack of a newer key. It took a row's latest keys for those of every date. And it was asked only when the signal arrived.

**Fix.** Each day's signal is weighed against the keys that the row was seen with before that day. To hold no signer, or a stolen key that no longer signs, is bad news too. Where that cannot be stored without giving a key, it is stored as a signal with no key of the plan, which is a doubt and no look. When a newcomer makes an address shared, the first row's signals are weighed in the same way, and what does not count is retracted.

**Tests.** `internal/population/revise_signals_test.go`.

**A later fix.** The result is stored, so a shared signal kept a key after the earlier look that showed it was retracted. So it did if a look without the key arrived late. Such a change now weighs the row's signals again (`World.Reweighed`). The addresses are searched only if a retraction, or a look that lacks the key of a later signal, meets a row with signals. Storing the signal whole and weighing it as the row is derived was rejected: that derives the row once for each day of signals. What was taken does not return with a later look, which errs to the safe side. The tests are `TestASharedSignalLosesTheKeyOfARetractedLook` and the seeded `TestASharedSignalGivesNoKeyThatTheLastLookLacks`.

**Cost.** Deriving a row does not know when a key is revoked. So where a key is stolen, healthy rows of one address that signal both keys after the switch are in doubt, unless their files have shown the new key. A late twin also takes back the good news of signals that came under the first row's full id.
