profiles:
  eager: {base: powerdns, retry_when_failing: 5s}
groups:
  - {name: g0, count: 1891, users: 10, software: eager, anchors: [K1, K2], updates: opaque, candidates: [{software: unbound}, {software: eager}], restarts: [], loss: 9%, edns: 4096, fragments: false, site: a}
