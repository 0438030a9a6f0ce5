groups:
  - name: direct
    count: 499000
    software: {mix: [{share: 40%, value: unbound}, {share: 35%, value: bind}, {share: 15%, value: knot}, {share: 10%, value: rfc5011}]}
    restarts: [{mean_gap: 60d}]
    clock_offset: {mix: [{share: 90%, value: {uniform: [-5m, 5m]}}, {share: 7%, value: {uniform: [-14h, 14h]}}, {share: 3%, value: {uniform: [-400d, 30d]}}]}
  - name: top
    count: 100
    software: {mix: [{share: 40%, value: unbound}, {share: 35%, value: bind}, {share: 15%, value: knot}, {share: 10%, value: rfc5011}]}
    restarts: [{mean_gap: 30d}]
    offline: [{mean_gap: 200d, for: {lognormal: {median: 1h, sigma: 1.5}}}]
  - name: middle
    count: 900
    software: {mix: [{share: 40%, value: unbound}, {share: 35%, value: bind}, {share: 15%, value: knot}, {share: 10%, value: rfc5011}]}
    upstream: {zipf: {among: top, exponent: 1.2}}
    restarts: [{mean_gap: 30d}]
  - name: edge
    count: 1500000
    software: {mix: [{share: 40%, value: dnsmasq}, {share: 20%, value: resolved}, {share: 20%, value: unbound}, {share: 20%, value: bind}]}
    upstream: {zipf: {among: middle, exponent: 1.1}}
    installs: [{at: {uniform: [60d, 330d]}, anchors: [K1, K2]}]
    restarts: [{mean_gap: 25d}]
    clock_offset: {mix: [{share: 90%, value: {uniform: [-5m, 5m]}}, {share: 7%, value: {uniform: [-14h, 14h]}}, {share: 3%, value: {uniform: [-400d, 30d]}}]}
