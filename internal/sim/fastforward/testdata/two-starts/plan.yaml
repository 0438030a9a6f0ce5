name: brief
start: 2027-01-01
end: 1d6h
zone: {dnskey_ttl: 3h, signature_validity: 20d12h, resign_every: 12h, inception_offset: 0s, max_ttl: 6h, zsk: [{algorithm: RSASHA256, until: 15h}, {algorithm: ED25519, from: 5h}, {algorithm: RSASHA256, from: 22h30m}]}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: ECDSAP256SHA256}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: step1, at: 1h30m, publish: [K2]}
  - {id: step2, at: 12h29m59s, sign: [K2]}
  - {id: step3, at: 18h, sign: [K1]}
  - {id: step4, at: 18h29m59s, sign: [K2]}
  - {id: step5, at: 21h30m, revoke: [K1]}
  - {id: step6, at: 23h30m}
  - {id: step7, at: 23h59m59s}
sites:
  - {name: site1, tcp_per_second: 20, propagation: 1s, max_reply: 1400, changes: [{at: 1h29m54s, udp_per_second: 3}, {at: 12h, tcp_per_second: 0}]}
