# Embedded mode is a cluster on loopback

**Problem.** With no cluster named, a command must give a cluster's verdicts and start at once. A second command on the same folder, such as `report` during `rehearse`, must work too, and so must a command on a folder where `up` is running.

**Options.**

| Option | A second command | Cost |
|---|---|---|
| Call the roles directly, and lock the folder | Waits for the first to end, however long that is | A second wiring. Not built. |
| Call the roles directly, and serve other commands from the first | Works until the first ends, which must then wait for it or break it | A second wiring, and a hand-over. Not built. |
| Every command is a client, and whoever holds the folder's lock also runs the nodes | Joins the first. If that ends, it takes the lock at its next dial. | Certificates and TLS handshakes in every command |

**Choice.** The third ("Wire the nodes, and add embedded mode, up, serve and status", c8fe347). Every call is already safe to repeat, so a hand-over is just a restart, and needs no protocol. The cost is small: `rollcall runs` on a folder with one run took 20 to 30 ms in five tries, start and stop of all three nodes included.

**What went wrong.**

- Stopping a server by draining its HTTP/2 connections always ran into the 250 ms limit on draining: `status` took 282 ms. Hanging up at once made it 34 ms ("Hang up at once when a node stops", f2822af).
- The test of a command that outlives its cluster failed once in four runs. The node had stopped between the header and the body of a 503, and the client took the unreadable body for an internal error. It now counts as no answer ("Treat an error that breaks off as no answer", 44a0415), and 150 further runs passed.

**Looked at again** for a rehearsal in under a second, at d3d06ee. A rehearsal of 100 resolvers took a median of 69 ms from a cold start and 49 ms on `up`, in 15 runs on a machine with a load of 60; 33345c2 took 70 and 51 ms. A trace found no sleep, poll or election on the way. The start of the process, the certificates and handshakes, 26 syncs, and the loading of the job in three places each take 5 to 20 ms. Calling the roles directly could save perhaps a third, for a second wiring, and was again not built.
