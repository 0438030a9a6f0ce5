# Describing a closed device

## The problem

The manual told operators to serve the plan's switch and give the device the anchor that was printed. That is the new key, so an Unbound with a fixed anchor passed. A healthy one that was taken through the steps in turn failed, since its hold-down needs 30 real days.

## Options

| Option | Outcome |
|---|---|
| Walk the operator's plan alone | A failure at the switch may be a fixed anchor, a short overlap, a reply that is too large or a missing algorithm. A restart in the middle spoils the rest. Not built. |
| Ask for RFC 8509's sentinel names | A device that lacks them answers as if it trusted every key. Not built. |
| An exam with small replies, then the plan, then the model as a check on both | Chosen. Each question of the exam has one explanation, and whatever it does not ask about makes the trial inconclusive instead of hopeful. |

With a pause of 10 ms, a real program takes 2 to 3 seconds for the exam and a plan of 60 days.

## What a trial must prove

A device that ignores the clock keeps its cached key set, and so passes every step. Each visit of the exam therefore comes after the TTL, and must bring a fetch. In the same way a restart counts only if a fetch follows: `--restart true` would else prove that the state is kept.

## What the real programs showed

- **Knot, with only its date moved,** fetches the key set for its cache and never probes, since that timer goes by the uptime. It looks just like a fixed anchor. A second offer with a restart at each visit tells the two apart. It cannot tell such a Knot from a device that probes only at a start, so the result is inconclusive.
- **With only the date moved,** BIND 9.18 did as Knot, and systemd-resolved kept its cached set. Unbound, PowerDNS and dnsmasq gave their usual results.
- **BIND, having lost its state while an unknown key signed,** validated again once its anchor did, but then failed the plan's switch. It is now restarted once more before the plan.
- **Unbound and Knot, started before the root was up,** left the first query unanswered. A device is restarted at the beginning if it does not validate.

TCP is tried last, because [a Knot with one root address](../internal/lab/README.md#limits) gives up for good once its TCP is refused.
