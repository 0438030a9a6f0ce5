groups:
  - {name: box, count: 600, users: 0, software: powerdns, restarts: {at: 2h}}
  - {name: cache, count: 10, users: 0, software: powerdns, restarts: {at: 2h}}
  - {name: client, count: 150, software: powerdns, upstream: cache, forward_first: true, restarts: {at: 2h30s}}
  - {name: other, count: 850, software: unbound}
