# What a worker holds grows with the ranges that it has, each with its own sums by owner, and with the caches that their
# clients have asked.
groups:
  - {name: cache, count: 12000, users: 0, software: unbound, restarts: [{mean_gap: 40d}]}
  - name: router
    count: 200000
    software: dnsmasq
    owner: {zipf: {among: 25000, exponent: 0.5}}
    upstream: {zipf: {among: cache, exponent: 0.9}}
  - {name: office, count: 600000, owner: {zipf: {among: 25000, exponent: 0.5}}, state: lost, restarts: [{mean_gap: 70d}]}
