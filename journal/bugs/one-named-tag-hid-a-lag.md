# With one key named, no log could show a lag

Found by: the review of d138f83.

**How it showed.** 400 of 1,000 sources lacked K2. With only `--key 2222=K2`, it was signalled by 100%, and that lifted the saved lag.

**Cause.** A source without a named tag was left out of the total, and so was such a resolver in the forecast.

**Fix.** While a key that has been published has no known tag, any unknown tag may be that key. Its sources count, and so do the resolvers that hold only that key.

**Test.** `TestNamingOneKeyHidesNoLag`.

**Cost.** Until all published keys are named, sources with foreign tags count against the named ones.
