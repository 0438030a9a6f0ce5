# Caches that do not validate loaded no site

**Found by:** a tester, whose random bursts of restarts harmed nobody behind such caches.

**How it showed.** 300 caches with `validation: off` and their 900 validating clients restarted in one second, at a site that answers two queries a second. The site got no query at all, every client validated, and the run was a `go`. With validating caches, 96% of the users failed.

**Cause.** A resolver that does not validate has no use for the key set, so its tries had no weight. But a cache fetches the set for its clients, whose own queries end at that cache.

**Fix.** The queries of a resolver that may ask the root count whether or not it validates. A dnsmasq is still left out, since its clients' queries count where it passes them on.

That overstates the load of such a resolver if it has no client that validates. Counting only caches would be exact, but then one row's load would depend on other rows, which an update's reuse of the census rules out.

**Test.** `TestACacheThatDoesNotValidateLoadsTheRoot`.

**Cost.** Not measured. Only resolvers with `validation: off` add queries, and the examples have none.
