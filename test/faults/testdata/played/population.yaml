groups:
  # These start together. A cache whose tries are all dropped turns its clients to the root.
  - {name: box, count: 750, users: 0, software: powerdns, anchors: [K1, K2], restarts: {at: 2h}}
  - {name: cache, count: 12, users: 0, software: powerdns, anchors: [K1, K2], restarts: {at: 2h}}
  - {name: client, count: 190, software: powerdns, anchors: [K1, K2], upstream: cache, forward_first: true, restarts: {at: 2h30s}}
  - {name: other, count: 3200, software: unbound}
  # These lack the new key. Only as their second candidate do they overload the site.
  - name: sealed-box
    count: 80
    users: 0
    updates: opaque
    candidates: [{software: powerdns, updates: manual}, {software: bind, updates: manual}]
