# One program's signal lifted the lag of another at its address

Found by: a tester's lead, and then a test.

**How it showed.** A large Unbound and a small BIND asked the root from one address. A saved log lacked K2, and the next day's had only a good signal. That ended the lag, although the BIND may have sent it.

**Cause.** `observe` gave each row all the signals of its address. The importer already took no good news from a shared one.

**Fix.** Where several rows ask the root under one name, a good signal ends no lack. An observation does.

**Test.** `TestASignalOfASharedAddressLiftsNoLag`.

**Cost.** Such a host must be imported again after its repair. A comparison in which a lack ends opens the forecast's sheets once or twice more.

**Left.** Once an amendment has outdated the summaries, the logs before the newest 32 give only each source's last signal. So an older lack at a shared address is forgotten, unless a lag waits for that resolver by name. `TestAnOldLackOfASharedAddressOutlastsAnAmendment` is expected to fail. Keeping each source's last signal of every set would mend it, but would widen every comparison back to the publication. That was not built.
