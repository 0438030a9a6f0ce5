# Trying to break the rules for images, pauses and early keys

These held:

- 72 random pauses of validation against the real Unbound, BIND and Knot of both Debian releases, after the fixes below. They had outages, restarts, installs and late births, under a plan that revokes and removes K1. All agree.
- A pause whose dates are only known within gaps, around an outage of a stale BIND 9.18. It is `unknown`.
- A Knot's early key across a pause, with lost state, with fixed anchors, and with a state that has no date.
- A helper's file with and without a date, under each kind of `anchor_refresh`, and in other encodings and line ends.
- [The doubt of a Knot's early key](bugs/knot-kept-an-early-key.md), which the lab shows to be needed.

The table of built-in keys was only read. A pre-release counts as its release there.

What broke: [a BIND that never ran in its pause](bugs/idle-bind-forgot-its-state.md), [a registered copy of a helper's keys](bugs/registered-copy-put-helpers-key-in-image.md) and [an observation before a key's publication](bugs/look-dated-an-early-key.md).
