groups:
  - name: direct
    count: 598000
    software: {mix: [{share: 40%, value: unbound}, {share: 35%, value: bind}, {share: 15%, value: knot}, {share: 10%, value: rfc5011}]}
    restarts: [{mean_gap: 60d}]
    loss: {mix: [{share: 99.9%, value: {uniform: [0%, 10%]}}, {share: 0.1%, value: {uniform: [90%, 100%]}}]}
  - name: cache
    count: 2000
    software: {mix: [{share: 40%, value: unbound}, {share: 35%, value: bind}, {share: 15%, value: knot}, {share: 10%, value: rfc5011}]}
    restarts: [{mean_gap: 30d}]
    offline: [{mean_gap: 200d, for: {lognormal: {median: 1h, sigma: 1.5}}}]
  - name: edge
    count: 1400000
    software: {mix: [{share: 40%, value: dnsmasq}, {share: 20%, value: resolved}, {share: 20%, value: unbound}, {share: 20%, value: bind}]}
    upstream: {zipf: {among: cache, exponent: 1.1}}
    installs: [{at: {uniform: [60d, 330d]}, anchors: [K1, K2]}]
    restarts: [{mean_gap: 25d}]
    loss: {mix: [{share: 99.9%, value: {uniform: [0%, 10%]}}, {share: 0.1%, value: {uniform: [90%, 100%]}}]}
