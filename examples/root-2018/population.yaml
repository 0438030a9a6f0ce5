# 50,000 validators and their 10 million users, from what was known before the switch.
# README.md says which of these inputs are measured, fitted or assumed.
groups:
  - name: tracking
    count: 42500
    users: {zipf: {total: 9033000, exponent: 1.2}}
    software: &software {mix: [{share: 50%, value: bind}, {share: 50%, value: unbound}]}
  - name: shipped-with-both
    count: 4500
    users: {zipf: {total: 956200, exponent: 1.2}}
    software: *software
    anchors: [KSK-2010, KSK-2017]
    born: {uniform: [2017-02-02, 2017-06-01]} # IANA has listed KSK-2017 since the first of these dates.
  - name: updated-in-time
    count: 1050
    users: {zipf: {total: 3800, exponent: 1.2}}
    software: *software
    updates: package
    installs: [{at: {uniform: [2017-10-01, 2018-10-01]}, anchors: [KSK-2010, KSK-2017]}]
  - name: stranded
    count: 1950
    users: {zipf: {total: 7000, exponent: 1.2}}
    software: *software
    updates: manual
    repair_after: {lognormal: {median: 1d, sigma: 1}}
