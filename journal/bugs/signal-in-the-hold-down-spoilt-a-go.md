# A signal in the hold-down spoilt a `go`

**How it showed.** A healthy cache signalled only K1 nine days after K2 was published, as it must. Its clients became `unknown` in every phase.

**Cause.** A look replaces the resolver's state, and a signal shows no timer. So the row got two candidates for when the hold-down began, and a client of an opaque cache is `unknown`.

**Fix.** A signal is marked `as_forecast` if it has the keys of the look before, and no hold-down, install or first start can have changed those. It keeps its date for the gate and against mends, but is left out of the simulation. So the records are those without it.

| Not built | Why not |
|---|---|
| Keep one candidate | The worse fails healthy resolvers on a tight schedule, and the better can give a false `go`. |
| Leave the signal out of the row | A mend that it refutes would stand. |
| A look that copies the simulated timers | A resolver that awaits a look learns by more cautious rules, so its records could still change. |

A signal that lacks the key more than a hold-down after its publication still leaves two candidates. For a day or two it may come from a healthy resolver, but the simulated one may have the key by then, and only later steps could tell whether that matters.

Of 30,000 random rows, one had a forecast that its marked signal refuted: a BIND that starts with its clock behind, and then distrusts K1. That kind is no longer marked.

**Tests.** `TestACachesSignalInItsHoldDownSparesItsClients`, `TestASignalInTheHoldDownStillOutranksAMend`, `TestOnlyASignalThatAgreesWithTheForecastLeavesItAlone`.
