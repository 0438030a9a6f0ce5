# 50,000 validators in the proportions that the root's own measurements suggest.
# Every count here was fitted: README.md says to what.
profiles:
  # Stranded resolvers differ only in how long they cache the key set.
  two-days: {retry_when_failing: 11m}
  one-day: {base: two-days, max_ttl: 24h}
  half-day: {base: two-days, max_ttl: 12h}
  three-hours: {base: two-days, max_ttl: 3h}
  # The bug that repeats the query for as long as a revoked key is published.
  flooder: {base: two-days, flood_when_revoked: 12s}

groups:
  - name: tracking
    count: 42500
    software: &healthy {mix: [{share: 77%, value: bind}, {share: 23%, value: unbound}]}
  - name: shipped-with-both
    count: 4500
    software: *healthy
    anchors: [KSK-2010, KSK-2017]
    born: {uniform: [2017-02-02, 2017-06-01]} # IANA has listed KSK-2017 since the first of these dates.
  - name: updated-in-time
    count: 1050
    software: *healthy
    updates: package
    installs: [{at: {uniform: [2017-10-01, 2018-10-01]}, anchors: [KSK-2010, KSK-2017]}]
  - name: stranded
    count: 1850
    software:
      mix:
        - {share: 77%, value: two-days}
        - {share: 12%, value: one-day}
        - {share: 3%, value: half-day}
        - {share: 8%, value: three-hours}
    updates: manual
    installs: [{at: {uniform: [2018-10-14, 2019-03-21]}, anchors: [KSK-2017], share: 84%}]
  - name: flooding
    count: 100
    software: flooder
    updates: manual
