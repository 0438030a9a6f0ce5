# A folder from a backup began an era that there had been already

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `cluster recover` ran from a copy of `site` that had missed an earlier recovery. It exited 0, kept no copy of the survivor's file, and left the lost replicas' keys valid. After two missed recoveries the era went back, and members were stranded.

**Cause.** A survivor of a later era than the folder's was always taken for the repeat of an interrupted recovery.

**Fix.** The folder marks the era that it is beginning before it touches a survivor. Without that mark a later era is refused, as a missed rotation is. Such a folder does not know the lost replicas' keys, so it could not keep the promise to shut them out.

**Test.** `TestAFolderThatMissedARecoveryMakesNoOther`.

**Cost.** A recovery that 42831560 began and did not end must be ended with that release.
