# What a whole new population keeps

`amend --population` is the only way to drop resolvers, to change a group, or to bring a stored population under a newer limit. It also [erased every update](bugs/new-population-erased-facts.md). The options were weighed on those uses, and only the last was built.

| Option | Against it |
|---|---|
| Refuse it once a run has had an update | A record that takes daily updates could never drop a resolver. |
| Keep the old row too, and add the new one as an update | An empty cell would no longer be the default, so bad news such as a lost key could pass unseen. |
| Replace the row, and keep the facts | An older undated update silently overrules what the new row says, bad news included. |
| That, but refuse a changed cell that would not stand | Such a change takes a second command. |

The rule is that a population replaces what populations gave, and never what updates gave. So registered rows, with their looks, and mends are replaced, and the gate judges that as any other change. The work is done by the service, so HTTP clients get it too.

A cell counts as changed if it is neither the old row's nor the one in effect. So a population that `journal --inputs` wrote can be edited and sent back. Its rows then hold what the updates showed, and retracting one of those no longer removes it from the row.
