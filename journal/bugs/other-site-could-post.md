# Another web site could upload blobs and withdraw requests

Found by: the review of d138f83.

**How it showed.** A page could post to `/v1/blobs` and to a withdrawal with the certificate in an operator's browser.

**Cause.** The check was in the reader of forms, which those routes do not call.

**Fix.** It is in the rule that admits a caller to any route.

**Test.** `TestNoRouteTakesAPostFromAnotherSite`.

**Cost.** None.
