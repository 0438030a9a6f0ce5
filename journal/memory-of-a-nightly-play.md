# The memory of a play with nightly restarts

Still open. 500,000 resolvers that restart together each night do not fit a worker of 400 MiB, where the manual's 0.5 KB for each is 238 MiB.

A heap profile of the cramped troupe, at the moment when it was given up, had 355 MB: 168 in the lines that are going, 104 in those that are postponed, 32 in tickets and 23 in actors. Each restart ends a line, and an actor logs 16 entries ahead even without room. The list of going lines doubles.

Tried: without room, log 4 entries ahead and grow that list by an eighth. The lines fell to 96 MB and the run ended, but only on a later try: a troupe was still given up with 253 MB of tickets, whose rolls double too and are kept as spares. That was luck and no bound, so the change was taken back. A fix must make the leader's window depend on the troupes' room.
