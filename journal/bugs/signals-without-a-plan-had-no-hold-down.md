# Without a plan, `import signals` forgot that a hold-down may be running

Found by: a tester (clients and connectors).

**How it showed.** A source with K1 alone, 20 days before the switch, failed. With `--plan` it was `unknown`.

**Cause.** The candidate with a pending key was made only for keys that a plan publishes.

**Fix.** Without a plan, any key that is kept or named by `--key` may have been pending for 30 days. A note says so if only one key is known.

**Test.** `TestAHoldDownMayBeRunningWithoutAPlan`.

**Cost.** Without a plan, a source can be `unknown` although the key was published too late for it.
