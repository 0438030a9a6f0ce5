# The public root's first rollover, on its real dates. See README.md.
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
  # As IANA publishes them in root-anchors.xml.
  KSK-2010: {ds: 19036 8 2 49AAC11D7B6F6446702E54A1607371607A1A41855200FD2CE1CDDE32F24E8FB5}
  KSK-2017: {ds: 20326 8 2 E06D44B80B8F1D39A95C0B0D7C65D08458E880409BBC683457104237C7F8EC8D}

initial: {publish: [KSK-2010], sign: [KSK-2010]}

steps:
  - {id: publish, at: 2017-07-11T14:00:00Z, publish: [KSK-2017]}
  - {id: switch, at: 2018-10-11T16:00:00Z, sign: [KSK-2017]}
  - {id: revoke, at: 2019-01-11T14:00:00Z, revoke: [KSK-2010]}
  - {id: remove, at: 2019-03-22T14:00:00Z, remove: [KSK-2010]}

limits: {users_failing: 0.5%, after: 72h}
