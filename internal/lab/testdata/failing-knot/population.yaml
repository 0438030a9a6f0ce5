groups:
  - {name: cache, count: 1, software: knot-5.6, anchors: [K1], state: lost, restarts: [{at: 30d18h}]}
  - {name: subject, count: 1, software: resolved-252, anchors: [K1, K2], upstream: [cache]}
