profiles:
  old-box: {base: unbound, max_ttl: 1h}
groups:
  - name: home
    count: 6
    owner: {zipf: {among: 3, exponent: 1.2}}
    users: {uniform: [1, 9]}
    software: {mix: [{share: 50%, value: dnsmasq}, {share: 50%, value: old-box}]}
    installs: [{at: {lognormal: {median: 40d, sigma: 0.5}}, anchors: [K1, K2], share: 80%}]
    upstream: ns1.example.net
