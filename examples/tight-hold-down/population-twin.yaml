# The same restarts and absences, but with the state and the two sightings kept.
groups:
  - name: undisturbed
    count: 1960000
  - name: restarted
    count: 20000
    state: kept
    restarts: [{at: {uniform: [16d, 40d]}}]
  # They see K2 before they leave, and again after the hold-down.
  - name: away
    count: 20000
    offline: [{at: {uniform: [12d, 14d]}, for: {uniform: [8d, 25d]}}]
