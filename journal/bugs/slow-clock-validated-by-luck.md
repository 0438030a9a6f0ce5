# A slow clock validated by luck

**Found by:** the review of d138f83, and the test that moves a plan's start.

**How it showed.** A real BIND two hours behind failed for good where the model's validated. In 15 of 20 random cases that differed under two starts, a clock was two hours behind.

**Cause.** Such a clock rejects each new key set for a while. It fails only if a fetch falls into that time, and a BIND then starts its hold-downs again.
The model drew the hour of the fetch, or kept it in step with a restart for months. That suits a large population's counts, but one resolver's `validates` was only a draw.

**Fix.** While its clock would reject the newest set, a resolver that is not failing is in doubt (`resolver/lapse.go`), and so are the clients that it would fail.
A key whose hold-down a BIND ran with such a clock is not sure. Failures are drawn as before, so no `no-go` is lost. `except: [clock-error]` covers the first doubt.

**Test.** `TestOnlyLuckSparesASlowClock`, and `TestAForwarderWithASlowClockValidatesUnderNoStart`.

**What was rejected.** Taking such a clock to be right, and leaving the whole time in doubt, gives the same verdict under any start. But a fleet that is a day behind is sure to
fail in part, and would be only `undecided`. The worst luck for all would overstate the failures of one that is two hours behind 48 times, under a TTL of two days.

**Cost.** Within model 4. Those resolvers are `unknown` in most phases, and can leave one `undecided`. Against the lab's 2,040 kept trials, no result changed.
