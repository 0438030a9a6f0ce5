# A planner's refusal did not settle their earlier copy

Found by: the promise check.

**How it showed.** A planner's repeat was refused because a colleague had the name. That run was deleted, and the first copy then made one.

**Cause.** The fix that keeps a planner from having others' writes refused dropped the withdrawal altogether.

**Fix.** It is kept under the planner's name.

**Test.** `TestAPlannersRefusalSettlesTheirOwnCopies`.

**Cost.** None.
