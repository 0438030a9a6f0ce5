groups:
  - {name: fleet, count: 100000, software: unbound, restarts: [{every: 1d, offset: {uniform: [3h, 3h5s]}}]}
