# A test's third run found a place of its own

Found by: `TestStatusSaysWhatEachRunIsWaitingFor`, once, under the race detector at a load of over 100.

**Cause.** The test's. A run counts as awaited for 2 s after a coordinator first sees it, and each priority has its own places. On a slow machine the first run had become unattended before the third was registered, so that one was rightly let in. With 1.2 s between the registrations it failed in that way at once.

**Fix.** The coordinator starts after all three are registered, so their priorities change together. The test demands the same stages, and passes with those pauses.
