# The journal's map took the heap's addresses

Found by: a test of the program against the documents of its libraries.

**How it showed.** Under `ulimit -v` of 3.4 to 4 GiB, a rehearsal of 300 MiB died with "out of memory". Under smaller limits it finished.

**Cause.** The journal's file was mapped with room to grow, which bbolt rounds up to 2 GiB. It did without only if that very call failed, while the memory budget counted on the same addresses.

**Fix.** Under any limit on its addresses, a process maps only what the file needs.

**Test.** `TestUnderALimitAFileTakesNoAddressesInAdvance`.

**Cost.** Under such a limit, a write that grows the map waits for the readers.
