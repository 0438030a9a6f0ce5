# Enough that every worker has a part in the play.
groups:
  - {name: gateway, count: 35000, software: unbound}
  - {name: office, count: 20000, software: bind}
  - {name: kiosk, count: 15000, software: knot, restarts: [{mean_gap: 1d}]}
