# A shard for each thread of sixteen workers, with all three verdicts and an overload.
groups:
  - {name: steady, count: 62000}
  - {name: forgetful, count: 1000, state: lost, restarts: [{mean_gap: 100d}]}
  - {name: sealed-box, count: 1000, updates: opaque}
  - {name: fleet, count: 1000, restarts: [{at: 89d}]}
