# PowerDNS and BIND read five settings otherwise than the importer

Found by: a tester (clients), with the real programs.

**How it showed.** These hosts validated, although they give errors or serve forged answers.

| Cause | Fix |
|---|---|
| PowerDNS sorts its `include-dir` without regard to case. | So does the importer. |
| It joins a line that ends in a backslash before it strips comments. | So does the importer. |
| Its 4.8 reads an anchor file in place, so a later `clearTA` holds. | A doubt, unless the release is 5.2 or later. |
| BIND's `disable-ds-digests` also disables an anchor of that type. | A doubt. |
| BIND takes `@` for the root. | So does the importer, in every statement. |

**Test.** `TestOnlyWhatTheProgramTakesCounts`.

**Cost.** The two doubted kinds are `unknown`. The fixture that clears its anchors after their file now says that it is 5.2.
