groups:
  - {name: fleet, count: 2100, updates: package, anchors: [K1, K2], site: north, restarts: [{at: 70d}]}
