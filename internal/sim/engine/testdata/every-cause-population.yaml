profiles:
  rsa-only: {algorithms: [RSASHA256]}
  one-anchor: {base: powerdns, most_anchors: 1}
  flooding: {base: bind, flood_when_revoked: 10s}
groups:
  - {name: cache, count: 4, software: unbound, offline: [{mean_gap: 60d, for: 3h}]}
  - {name: stuck-cache, count: 1, software: bind, updates: manual}
  - {name: crowded, count: 1, software: one-anchor, anchors: [K1, other]}
  - name: usual
    count: 600
    users: {zipf: {total: 100000, exponent: 1}}
    software: &any
      mix:
        - {share: 20%, value: rfc5011}
        - {share: 20%, value: unbound}
        - {share: 15%, value: bind}
        - {share: 15%, value: knot}
        - {share: 5%, value: flooding}
        - {share: 5%, value: rsa-only}
        - {share: 5%, value: powerdns}
        - {share: 10%, value: dnsmasq}
        - {share: 5%, value: resolved}
    anchor_form: {mix: [{share: 50%, value: ds}, {share: 50%}]}
    state: {mix: [{share: 20%, value: lost}, {share: 5%, value: read-only}, {share: 75%}]}
    born: {mix: [{share: 10%, value: {uniform: [0d, 100d]}}, {share: 90%}]}
    restarts: [{mean_gap: 30d}, {every: 7d, share: 10%}]
    offline: [{mean_gap: 200d, for: {lognormal: {median: 5d, sigma: 1}}}]
    installs: [{at: {uniform: [20d, 70d]}, anchors: [K1, K2, K3], share: 50%}]
    clock_offset: {mix: [{share: 10%, value: {uniform: [-20d, 20d]}}, {share: 90%}]}
    clock_set_after: {mix: [{share: 50%, value: 5m}, {share: 50%}]}
    clock_drift_ppm: {uniform: [-50, 50]}
    edns: {mix: [{share: 30%, value: 4096}, {share: 70%}]}
    tcp: {mix: [{share: 20%, value: false}, {share: 80%}]}
    fragments: {mix: [{share: 30%, value: false}, {share: 70%}]}
    loss: {mix: [{share: 10%, value: 40%}, {share: 90%}]}
    site: {mix: [{share: 5%, value: down}, {share: 95%}]}
    repair_after: {mix: [{share: 30%, value: 2d}, {share: 70%}]}
    anchor_refresh: {mix: [{share: 10%, value: {at_start: true, every: 7d}}, {share: 90%}]}
    validation: {mix: [{share: 5%, value: permissive}, {share: 2%, value: "off"}, {share: 93%}]}
    observed_at: {mix: [{share: 5%, value: {uniform: [-20d, 100d]}}, {share: 95%}]}
  - name: forwarder
    count: 200
    software: *any
    anchors: [K1, K2, K3]
    upstream: {mix: [{share: 50%, value: cache}, {share: 25%, value: [cache, cache]}, {share: 25%, value: [stuck-cache, cache]}]}
    forward_first: {mix: [{share: 20%, value: true}, {share: 80%}]}
  - {name: herd, count: 30, site: tiny, born: 3d}
  - {name: box, count: 5, updates: opaque, candidates: [{updates: automatic}, {updates: manual}]}
