# yaml-language-server: $schema=plan.schema.json
#
# A rollover from key K1 to key K2. Check it with: rollcall check plan.yaml
# A duration is like 90s, 48h or 45d12h. A time is a date, a timestamp such as
# 2027-07-12T16:00:00Z, or a duration after the start.
name: rollover
start: 2027-01-01
end: 365d

zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  # Two zone-signing keys are published from `overlap` before each roll until `overlap` after it.
  zsk: {algorithm: RSASHA256, bits: 2048, first_roll: 91d, roll_every: 91d, overlap: 10d}

# The key-signing keys. For a real one, name its public key: {file: K2.key}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}

initial: {publish: [K1], sign: [K1]}

# Without sites, the root is one site with no delay and no limits.
sites:
  - {name: main, share: 80%, udp_per_second: 100000, tcp_per_second: 4000, propagation: 2m}
  - {name: remote, share: 20%, udp_per_second: 20000, tcp_per_second: 500, propagation: 20m}

steps:
  - {id: publish, at: 11d, publish: [K2]}
  - {id: switch, at: 102d, sign: [K2]} # the whole new list of signers
  - {id: review, at: 105d} # no action, only a report
  - {id: revoke, at: 193d, revoke: [K1]} # cannot be undone
  - {id: remove, at: 262d, remove: [K1]}
  - {id: destroy, at: 330d, destroy: [K1]} # cannot be undone

# With limits, each phase is judged go, no-go or undecided.
# limits: {users_failing: 0.5%, after: 72h}
