# One resolver for each kind of story, under the textbook plan: publish at 10d, switch at 60d, revoke at 100d.
groups:
  - {name: steady, count: 1, restarts: [{every: 45d, offset: 5d}]}
  - {name: wiped, count: 1, state: lost, restarts: [{at: 25d}, {at: 57d}, {at: 110d}, {at: 120d}]}
  - {name: away, count: 1, offline: [{at: 5d, for: 40d}, {at: 70d, for: 5d}], installs: [{at: 72d, anchors: [K2]}]}
  - {name: late, count: 1, software: bind, born: 70d}
  - {name: firewalled, count: 1, tcp: no}
  - {name: cache, count: 1, software: powerdns, offline: [{at: 20d, for: 3d}], installs: [{at: 80d, anchors: [K2]}]}
  - {name: client, count: 1, software: dnsmasq, anchors: [K1, K2], upstream: cache}
  - {name: appliance, count: 1, updates: opaque, candidates: [{updates: automatic}, {updates: manual}]}
  - {name: two-caches, count: 1, software: bind, anchors: [K1, K2], upstream: [cache, off-longer]}
  - {name: off-longer, count: 1, offline: [{at: 22d, for: 9d}], anchors: [K1, K2], updates: manual}
  - {name: behind-opaque, count: 1, software: dnsmasq, anchors: [K1, K2], upstream: appliance}
  - {name: repaired, count: 1, updates: manual, restarts: [{at: 59d}], repair_after: 3h}
  - {name: refreshed, count: 1, software: unbound, state: lost, restarts: [{at: 70d}], anchor_refresh: {at_start: true}}
  - {name: on-a-timer, count: 1, updates: manual, restarts: [{at: 60d}], anchor_refresh: {every: 1d}}
  - {name: permissive, count: 1, updates: manual, restarts: [{at: 59d}], validation: permissive}
  - {name: no-battery, count: 1, software: dnsmasq, anchors: [K1, K2], clock_offset: -90d, clock_set_after: 5m, restarts: [{at: 20d}]}
  - {name: seen-late, count: 1, updates: manual, anchors: [K2, other], observed_at: 110d}
  - {name: replaced, count: 1, software: unbound, settings_before: [{at: 5d, changed_by: 200d, software: powerdns}]}
