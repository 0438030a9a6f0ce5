# A sound Ed448 response was called damaged

Found by: a tester (clients and connectors).

**How it showed.** The import said that a signature does not verify, and to fetch the file again. The manual implied that such signatures were passed over.

**Cause.** The DNS library lacks Ed448, and any of its errors was taken for damage.

**Fix.** The refusal names the algorithm, and the manual says so. Such a response is still not imported, since a plan holds only what verified signatures cover.

**Test.** `TestResponsesThatWillNotDo`.

**Cost.** None.
