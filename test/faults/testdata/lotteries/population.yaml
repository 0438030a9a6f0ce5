groups:
  - {name: large, count: 3, users: 1100, software: unbound, restarts: [{every: 1d, offset: {uniform: [3h, 3h2s]}}]}
  - {name: fleet, count: 4000, software: unbound, restarts: [{every: 1d, offset: {uniform: [3h, 3h2s]}}]}
