# A cause that the limits except hid a cache that might fail

Found by: a tester (clients and connectors). It was in d138f83.

**How it showed.** With `except: [validation-off]`, forwarders that do not validate were a `no-go` behind a cache that fails, and a `go` once that cache was made opaque. One that does not validate and loses every packet was a `go` too.

**Cause.** A resolver has one cause at a time, and a known failure outranks a doubt. The limits then dropped the failure, and nothing was left of the doubt. Loss and overload were put down to `validation-off`, against the manual.

**Fix.** A failure notes whether its caches may meanwhile be giving it no answers. If the limits except its cause and would count theirs, that time is in doubt. Loss and overload keep their own cause, as they did for `permissive`.

**Test.** `TestAnExceptedCauseHidesNoOther`.

**What else was tried.** Calling such a resolver `unknown` needs no new state, but it is known to fail. The first fix spared every `forward_first` client, and a tester pointed out that Unbound falls back only after 11 minutes.

**Cost.** Within model 4. Such clients of a systemd-resolved now leave a phase `undecided`, as its validating clients do.
