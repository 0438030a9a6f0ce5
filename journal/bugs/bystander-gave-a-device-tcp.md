# A bystander's query gave a device TCP

Found by: tests of the clients and connectors.

**How it showed.** `dig +tcp` from another host during `lab device` made a box without TCP have it.

**Cause.** The trial's root counted every query as the device's.

**Fix.** It counts by address, and adds up only the device's own and those that passed on a probe. The first alone would miss a device that asks from a second interface.

**Test.** `TestOnlyTheDevicesQueriesCount`.

**Cost.** None.
