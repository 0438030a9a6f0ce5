# Skipping passed over a timer that a restart brought forward

**Found by:** the comparison with the plain scheduler, in case 63078955.

**How it showed.** A resolver that loses its state failed from the plan's start, and not from its first restart after that.

**Cause.** A key that is shipped early counts as missing only from the plan's start, so in the past its timer lies in the future. A restart without state begins that timer at once. Skipping relies on a deadline only ever moving away, and so passed over two restarts and the key's removal after each.

**Fix.** Such a shape holds no longer than a timer would that began now (`Store.SoonestDeadline`).

**Test.** `TestSkippingStopsForATimerThatARestartBringsForward`.
