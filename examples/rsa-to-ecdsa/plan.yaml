# A change of algorithm, from RSA to ECDSA P-256.
#
# An algorithm must sign for as long as it is published, so both sign from
# "introduce" to "remove". The RSA zone-signing key first shrinks to 1,536 bits,
# which keeps the double-signed response under 1,232 bytes.
name: rsa-to-ecdsa
start: 2027-01-01
end: 2029-01-01

zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk:
    - {algorithm: RSASHA256, bits: 2048, until: 2027-04-01}
    - {algorithm: RSASHA256, bits: 1536, from: 2027-04-01, until: 2028-09-21}
    - {algorithm: ECDSAP256SHA256, from: 2027-07-11, first_roll: 2027-10-01, roll_every: 91d, overlap: 10d}

keys:
  RSA: {algorithm: RSASHA256, bits: 2048}
  ECDSA: {algorithm: ECDSAP256SHA256}

initial: {publish: [RSA], sign: [RSA]}

sites:
  - {name: main, share: 80%, propagation: 2m}
  - {name: remote, share: 20%, propagation: 20m}

steps:
  - {id: introduce, at: 2027-07-11, publish: [ECDSA], sign: [RSA, ECDSA]}
  - {id: review, at: 2028-04-11}
  # Revoking RSA is also the switch: from here only ECDSA validates.
  - {id: revoke, at: 2028-07-11, revoke: [RSA]}
  - {id: remove, at: 2028-09-21, remove: [RSA]}
  - {id: destroy, at: 2028-12-01, destroy: [RSA]}

limits: {users_failing: 0.5%, after: 72h}
