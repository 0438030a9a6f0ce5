groups:
  - name: cache
    count: 1
    software: powerdns
    updates: package
    anchors: [K1, K2]
    installs: [{at: 4d, anchors: [K1, K2, K3]}]
    state: lost
    restarts: [{at: 50d19h}]
  - name: inner-cache
    count: 1
    software: powerdns
    updates: package
    anchors: [K1]
    upstream: cache
  - name: subject
    count: 1
    software: unbound
    anchors: [K1]
    offline: [{at: 6d16h, for: 46d9h}]
    restarts: [{at: 115d23h}]
    upstream: inner-cache
