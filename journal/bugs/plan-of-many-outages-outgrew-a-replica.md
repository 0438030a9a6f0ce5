# A plan with many outages took a replica far over its budget

Found by: a dry run of a large plan, while trying the [confinement](../confinement.md).

**How it showed.** A plan of 3 MB, with 1,000 outages at each of 64 sites, took a replica to 900 MiB on a budget of 512.
Once requests were confined, it got status 503 again and again.

**Cause.** There were two, and neither could be interrupted.

- A plan is stored as JSON, which is read by the parser of YAML. To that, an object at the start of a line may be a key,
  so it queued every token until the object ended. Half a megabyte allocated 190 MiB.
- A job holds every site's state between any two outages, twice. That was 500 MB.

**Fix.** JSON gets a document marker in front, and the same half megabyte allocates 21 MiB. The replica asks for the room
of the outages first. It refuses that plan at 512 MiB, having taken 169, and at 1 GiB its dry run peaks at 1,012 MiB.

**Test.** `TestJSONOnOneLineTakesLittleMoreThanItsTree`, `TestAPlanWhoseOutagesNeverFitIsRefused`.

**Cost.** None. The estimate leaves out a site's `changes`, and the times at which its propagation ends.
