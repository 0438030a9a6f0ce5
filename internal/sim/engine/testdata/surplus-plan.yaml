# The caches start together, and those whose tries are all dropped turn their clients to the root.
# The census is taken while the site answers everything, so it lacks those clients.
start: 2030-01-01
end: 8h
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 20}]
steps: [{id: storm, at: 1h}, {id: calm, at: 5h}]
limits: {users_failing: 2%, for: 30m, peak: 100%}
