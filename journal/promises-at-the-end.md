# The last check of the promises

## Power cuts

One machine cannot drop an unsynced write, so no history had asked this: **is every acknowledged write still there after one, most or all replicas lose power at once, also at 200 ms, with slow disks, and if a minority then comes back empty?** A build that never syncs runs beside the real one. If that loses nothing, the power cuts show nothing.

It was. Neither run lost a write, forked or gave a stale read.

## Properties of the verdicts

The manual's figures for these were of earlier releases. They were run again on far fewer cases, at 9cf6fed8 from case 741000000, and at 21e56846 from 740100000.
