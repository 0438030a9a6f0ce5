# A deletion starved, and left refused inputs

Found by: tests on real processes.

**How it showed.** Beside a few new rehearsals a second, `delete` never ended. The plans and populations of refused writes stayed for good.

**Cause.** Each new population made the deletion read every manifest again. It looked for stray chunks only.

**Fix.** A retry reads only what is new. After 20 tries it leaves its chunks to the next deletion. It also frees the plans and manifests that no run names.

**Test.** `TestADeletionEndsThoughANewPopulationBeatsEachTry`, `TestADeletionFreesAllInputsOfARefusedWrite`.

**Cost.** A deletion hashes every blob but the chunks.
