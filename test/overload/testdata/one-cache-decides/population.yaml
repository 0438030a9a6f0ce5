profiles:
  flooder: {base: unbound, flood_when_revoked: 10s}
  eager: {base: powerdns, retry_when_failing: 5s}
groups:
  - {name: cache, count: 1, users: 0, software: rfc5011, anchors: [K1, K2], restarts: [{every: 5400s, offset: {uniform: [120s, 135s]}}, {mean_gap: 16423s}], offline: [{at: 1969s, for: 590s}]}
  - {name: g0, count: 819, users: 1, software: resolved, anchors: [K1, K2], restarts: [], clock_offset: {uniform: [-725s, 725s]}, upstream: cache}
  - {name: g1, count: 1592, users: 3, software: powerdns, learned: [K1, {key: K2, pending_since: -2587459s}], restarts: [], loss: 2%, tcp: false, clock_offset: {uniform: [-178s, 178s]}}
