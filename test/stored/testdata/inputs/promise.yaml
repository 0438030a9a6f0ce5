mends:
  - {owners: [Bank], from: 2027-02-27, add_keys: [K2]}
