# One program's signal lifted the lag of another at its address

Found by: a tester's lead, and then a test.

**How it showed.** A large Unbound and a small BIND asked the root from one address. A saved log lacked K2, and the next day's had only a good signal. That ended the lag, although the BIND may have sent it.

**Cause.** `observe` gave each row all the signals of its address. The importer already took no good news from a shared one.

**Fix.** Where several rows ask the root under one name, a good signal ends no lack. An observation does.

**Test.** `TestASignalOfASharedAddressLiftsNoLag`.

**Cost.** Such a host must be imported again after its repair. A comparison in which a lack ends opens the forecast's sheets once or twice more.

**An older lack.** Once an amendment had outdated the summaries, the logs before the newest 32 gave only each source's last signal. So an older lack at a shared address dropped out of the gate's sum, unless a lag waited for that resolver by name. Now a source that several rows share keeps all its days, and the reviewer reads the logs again when those sources change. `TestAnOldLackOfASharedAddressOutlastsAnAmendment` failed before. It costs a pass over the ids in a comparison that reads several older logs. Keeping every source's last signal of each set needs no ids, but was not built: each healthy source lacked the key once, so all would be checked one by one.
