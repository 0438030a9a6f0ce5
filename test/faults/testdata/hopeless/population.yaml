groups:
  - {name: gateway, count: 7000, software: unbound}
  - {name: office, count: 4000, software: bind}
  - {name: kiosk, count: 3000, software: knot, restarts: [{mean_gap: 1d}]}
