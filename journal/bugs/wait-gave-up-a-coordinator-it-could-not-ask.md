# A wait gave up a run whose coordinator it could not ask

Found by: the developer, reading the source.

**How it showed.** A command exited 4 after 30 s while its run was being computed, if neither it nor its replica could
call the coordinator. A firewall that lets operators reach only the replicas, and one cut link, are enough.

**Cause.** Progress came only through the command's replica, and the sign of life only from the command's own call of
the coordinator. A run needs neither call.

**Fix.** A coordinator that computes tells a replica so every second, by a way that the run needs anyway. That replica's
status passes it on, as `hears_computing`. A wait asks the nodes itself, and then has its replica ask them.

**Test.** `TestAWaitGoesOnWhileNobodyCanAskTheCoordinator`.

**Cost.** One small call each second while a coordinator computes. A wait on a cluster that has stopped computing ends up
to 4 s later. The progress bar still stands still during such a cut.
