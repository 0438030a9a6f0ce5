# The last check of the promises

## Power cuts

One machine cannot drop an unsynced write, so no history had asked this: **is every acknowledged write still there after one, most or all replicas lose power at once, also at 200 ms, with slow disks, and if a minority then comes back empty?** A build that never syncs runs beside the real one. If that loses nothing, the power cuts show nothing.
