# The public root's first rollover, on its real dates. See docs/root-2018.md.
# The hours of the switch and the revocation are on record. The other two are assumed.
name: root-2018
start: 2017-06-01
end: 2019-04-02

zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  # A new ZSK signs from the first day of each quarter. It appears on day 80 of
  # the quarter before, and the old one stays for ten days.
  zsk:
    algorithm: RSASHA256
    bits: 2048
    rolls:
      - {from: 2017-06-20, at: 2017-07-01, until: 2017-07-11T14:00:00Z}
      - {from: 2017-09-19, at: 2017-10-01, until: 2017-10-11}
      - {from: 2017-12-20, at: 2018-01-01, until: 2018-01-11}
      - {from: 2018-03-22, at: 2018-04-01, until: 2018-04-11}
      - {from: 2018-06-20, at: 2018-07-01, until: 2018-07-11}
      - {from: 2018-09-19, at: 2018-10-01, until: 2018-10-11T16:00:00Z}
      - {from: 2018-12-20, at: 2019-01-01, until: 2019-01-11T14:00:00Z}
      - {from: 2019-03-22T14:00:00Z, at: 2019-04-01, until: 2019-04-11}

keys:
  KSK-2010: {algorithm: RSASHA256, bits: 2048} # tag 19036
  KSK-2017: {algorithm: RSASHA256, bits: 2048} # tag 20326

initial: {publish: [KSK-2010], sign: [KSK-2010]}

steps:
  - {id: publish, at: 2017-07-11T14:00:00Z, publish: [KSK-2017]}
  - {id: switch, at: 2018-10-11T16:00:00Z, sign: [KSK-2017]}
  - {id: revoke, at: 2019-01-11T14:00:00Z, revoke: [KSK-2010]}
  - {id: remove, at: 2019-03-22T14:00:00Z, remove: [KSK-2010]}
