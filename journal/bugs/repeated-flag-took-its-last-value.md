# A flag that was given twice silently took its last value

Found by: the developer, while fixing a second `--hosts`.

**How it showed.** `--seeds 1,2 --seeds 3` rehearsed one seed, and `verdicts --owner a --owner b` listed only those of `b`.

**Cause.** That is the way of the flag library, and only three flags of the importers guarded against it.

**Fix.** The frame of all commands refuses a second value that differs, unless the flag takes a list. The importers' own guard is gone.

**Test.** `internal/cli/testdata/repeated_flags.txtar`.

**Cost.** A script can no longer override a flag by giving it again. The manual never offered that.
