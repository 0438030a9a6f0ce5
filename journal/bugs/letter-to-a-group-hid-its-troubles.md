# The letter of `remedy` to a group without an owner hid that its resolvers fail

**Found by:** a tester (clients and connectors). d138f83 has it too.

**How it showed.** Thirty dnsmasq in a generated group failed for a stale anchor. Their letter said only that failure could not be ruled out, and gave no cause and no resolver.

**Cause.** An option names such a group by its name, and the ranking of owners puts it under the empty one. So the letter found no troubles for it.

**Fix.** The ranking for these letters goes by the group where there is no owner.

**Test.** "The letter to a group without an owner has its troubles too" in `internal/cli/testdata/remedy.txtar`.

**Cost.** None.
