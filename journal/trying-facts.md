# What was tried against updates, promises and the carry-over

These did not break. What did is in `bugs/`.

- **A new population after updates.** 90 random records, begun on this release, 2c2f673d or d9cac0c3, against a fresh run of the new rows and the same updates. 76 were equal, and 11 were refused for an overruled cell. In two, by the look of them, an update had been refused for dropping users. In one, d9cac0c3 had kept no trace of an undated repeat.
- **The report after it.** A resolver that an update brought, and that the new population lacks, is listed as dropped, and the amendment as not routine.
- **Retracting after an upgrade.** Of 160 random histories, none validates where a fresh record does not. From 2ef3e40e, 15 of 80 differ in another way. The three that were read are `unknown` where a fresh record fails.
- **Reserved words.** `none` and `NONE` as an upstream forward to nothing, beside a resolver and a group of that name.
- **Promises.** One that slipped can be brought forward again, unless that date has passed.

Not tried: a cluster, the HTTP server itself rather than its service, and a large record's time to carry over.
