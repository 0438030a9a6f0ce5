# A busy source never grew calm

**Found by:** a tester who compared a healthy record with the commit before [the rule for jumps](../one-rule-for-jumps.md).

**How it showed.** A farm that usually asks six times an hour stormed, and signalled no signer. After its repair the jump stood for good. It did too if the captures from before the step were removed during the storm.

**Cause.** In both cases the search assumes one query an hour. That guess was saved, and calm is under five times the saved rate.

**Fix.** The guess still finds the jump. What is saved is the rate that was seen, but at most a tenth of the storm's, so a source that goes on as it did is never calm. Later looks keep that rate.

**Test.** `TestABusySourceIsCalmAtItsOwnRate`, seen to fail before.

**Cost.** A source that was failing in all captures is calm once it signals a signer and has halved its rate.
