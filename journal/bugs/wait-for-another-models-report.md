# Commands waited for ever for a report of an earlier model

Found by: the review of d138f83.

**How it showed.** After an upgrade, `step` and its dry run never ended on a run whose report had not been computed.

**Cause.** No coordinator computes another model, and only `report` knew that.

**Fix.** The answer about a run's progress says so, unless a coordinator of another release is up, and every wait ends there with the advice to use `--new-model`. The replica decides this, since a client's release need not be the cluster's.

**Test.** `TestNobodyWaitsForTheReportsOfAnotherModel`. `test/stored` now opens a folder of d138f83 too, whose runs of model 3 keep their seals, open no gate and move on by `--new-model`.

**Cost.** None.
