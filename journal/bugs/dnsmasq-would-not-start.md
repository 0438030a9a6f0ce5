# A dnsmasq that would not start validated

Found by: a check of the limits that the importer's notes admit.

**How it showed.** Hosts with an IPv6 range of 32 bits, or a `port-limit` above their range of ports, validated with nothing assumed.

**Cause.** The importer copies the program's checks one by one, and lacked these.

**Fix.** 576 configurations were put to a real dnsmasq, and the checks that they showed to be missing were added: prefixes, modes, ports and addresses. The list is still kept by hand. Doubting every DHCP setting would make most routers unknown.

**Test.** `TestAValueThatOnlyItsMeaningRulesOutLeavesAHostOpen`.

**Cost.** None.
