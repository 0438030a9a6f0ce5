# A plan that starts after the responses decided which of their keys was old

Found by: a tester (the importer's fixes).

**How it showed.** With the next rollover's plan as `--plan`, responses from before the switch were refused as beginning after it. If both keys signed, the new one was taken as established, so resolvers validated too early.

**Cause.** A key that the other plan starts with counted as established, whenever that plan starts.

**Fix.** It counts only if the plan starts no later than the first bundle. Otherwise the responses decide, as they do without `--plan`.

**Test.** `TestANewKeyThatAlreadySignsIsDatedOrRefused`.

**Cost.** None.
