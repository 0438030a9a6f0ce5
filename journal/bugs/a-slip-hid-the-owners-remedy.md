# A slip hid the owners' remedy

**Found by** a script that took up an option, let the owner slip, and asked `remedy` again.

**How it showed.** "Not enough: fixes by owners", although adding the key by the same day was still a `go`.

**Cause.** The search wrote the very promise that the record had, and a copy does not bring back a date that was put off.

**Fix.** A promise that would be a copy begins a second later, until it is none. That holds for every kind of fix, and after any number of slips.

**Options.** An option could retract the slip. That needs a reason and a third file, and erases what the owner said.

**Test.** `TestAnOwnerWhoHasSlippedCanBeAskedForTheSameDayAgain`.

**Cost.** Not measured.
