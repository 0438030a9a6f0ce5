# `backout --at` said that a key "was revoked" in a step that was only planned

**Found by:** a tester (operator's tools). d138f83 has it too.

**How it showed.** In a real rollover whose `revoke` had slipped, a back-out after its planned date got "There is no way back".

**Cause.** Every step that was planned before the moment was taken, saved or not.

**Fix.** A real rollover backs out instead of an unsaved step that would leave no way back. Other unsaved steps are still taken, since one may ask about a switch that is yet to come, but the answer names them.

**Test.** "A revocation that is only planned leaves the way back open" in `internal/cli/testdata/record.txtar`.

**Cost.** A member `unsaved_steps` in the JSON.
