groups:
  # These start together. A cache whose tries are all dropped turns its clients to the root.
  - {name: box, count: 6000, users: 0, software: powerdns, anchors: [K1, K2], restarts: {at: 2h}}
  - {name: cache, count: 100, users: 0, software: powerdns, anchors: [K1, K2], restarts: {at: 2h}}
  - {name: client, count: 1500, software: powerdns, anchors: [K1, K2], upstream: cache, forward_first: true, restarts: {at: 2h30s}}
  - {name: other, count: 8000, software: unbound}
