groups:
  - {name: steady, count: 3600}
  - {name: gateway, count: 3000, software: unbound, restarts: [{every: 1d, offset: {uniform: [2h, 2h10s]}}]}
  - {name: office, count: 2000, software: bind, restarts: [{every: 7d, offset: 3h}]}
  - {name: kiosk, count: 3000, software: knot, restarts: [{every: 1d, offset: {uniform: [4h, 4h2m]}}]}
