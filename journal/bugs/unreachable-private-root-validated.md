# A host that cannot reach a private root validated

Found by: a comparison of `import state` with the real programs.

**How it showed.** Hints with a mistyped name, a `#` comment or a byte order mark passed. So did hints in a version of IP that the host does not send, and Unbound's `private-address`.

**Cause.** Any line that ended in an address counted as a hint. Versions of IP were compared with all of `--root`, and not with the host's hints. Guards against rebinding and source addresses were listed as harmless, which holds only for the public root.

**Fix.** The DNS library parses the hints, and only the servers of the root's NS records count. Those settings of Unbound, Knot and PowerDNS are now read.

**Test.** `TestHintsMustBeOfUseToTheProgram`, `TestEachProgramFindsItsWayToAPrivateRoot`. The older tests had hints without NS records, which no program takes.

**Cost.** Hints that any one program cannot use make every program `unknown`. So does Knot's guard, although a real Knot with it still fetched the key set when tried once.
