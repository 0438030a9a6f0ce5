# Sound packets and files were misread or refused

Found by: tests with public captures and specifications.

**How it showed.** Queries were lost on `any` over GRE or with long addresses, under the VLAN type 0x9100, and with a dot in a label. pcapng 1.2 was refused, and times in whole seconds fell in 1970.

**Cause.** The libraries' readers are narrower than the formats.

**Fix.** Of a cooked header only the protocol is read. The older VLAN types are registered. Names go through miekg/dns. The two pcapng values are respelt as equal ones before gopacket sees them.

**Test.** `TestEachLinkAndTunnel`, `TestPcapngOfVersion12InWholeSeconds`, `TestEveryFormatGivesTheSameMessages`.

**Cost.** One allocation for each query's name.
