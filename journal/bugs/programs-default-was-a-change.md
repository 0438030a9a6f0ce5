# A program's own default counted as a change when it was spelled out

Found by: reading an earlier fix.

**How it showed.** A later row with `forwarding: pass` gave a resolver an earlier setup, and its clients more courses.

**Cause.** Only defaults that all programs share were compared.

**Fix.** Those of `edns`, `forwarding`, `max_ttl` and `max_reply` come from the profile, if the resolver has had only one.

**Test.** `TestADefaultThatIsSpelledOutIsNoChange`.

**Cost.** None.
