profiles:
  flooding: {base: unbound, flood_when_revoked: 1m}
groups:
  - {name: cache, count: 3, users: 0, software: unbound, offline: [{at: 4d, for: 20m}]}
  - name: direct
    count: 3000
    users: {uniform: [1, 20]}
    anchors: [K1, K2]
    software:
      mix:
        - {share: 30%, value: unbound}
        - {share: 25%, value: bind}
        - {share: 20%, value: knot}
        - {share: 20%, value: powerdns}
        - {share: 5%, value: flooding}
    restarts: [{mean_gap: 10d}, {every: 2d, offset: {uniform: [37h, 37h5s]}, share: 50%}]
    loss: {mix: [{share: 5%, value: 20%}, {share: 95%}]}
  - {name: office, count: 1000, users: 5, software: dnsmasq, anchors: [K1, K2], upstream: cache, forward_first: true}
  - {name: stuck, count: 20, software: bind, updates: manual}
  - {name: remote, count: 500, software: powerdns, anchors: [K1, K2], max_ttl: 5m, site: island}
  - {name: box, count: 30, anchors: [K1, K2], updates: opaque, candidates: [{software: powerdns}, {software: knot}]}
