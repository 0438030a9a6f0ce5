# A need was set against the capacity of another moment

Found by: tests of the console.

**How it showed.** A site that had gained capacity was "8,013 short" without a drop. Its busiest second had 1 query.

**Cause.** A report had only the phase's lowest capacity.

**Fix.** It also has that of the busiest moment, where that is higher.

**Test.** `TestAPeakIsSetAgainstTheCapacityOfItsMoment`.

**Cost.** Reports gain `when_needed`.
