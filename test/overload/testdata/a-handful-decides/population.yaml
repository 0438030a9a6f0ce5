profiles:
  flooder: {base: unbound, flood_when_revoked: 10s}
  eager: {base: powerdns, retry_when_failing: 5s}
groups:
  - {name: cache, count: 3, users: 0, software: rfc5011, anchors: [K1, K2], restarts: [{mean_gap: 5557s}], offline: [{at: 7758s, for: 3360s}]}
  - {name: g0, count: 1167, users: 1, software: rfc5011, anchors: [K1, K2], restarts: [{at: {uniform: [10113s, 10117s]}}], upstream: [cache, cache], forward_first: true}
  - {name: g1, count: 1751, users: 200, software: rfc5011, updates: package, installs: [{at: {uniform: [7880s, 10541s]}, anchors: [K1, K2]}], restarts: [], tcp: false}
