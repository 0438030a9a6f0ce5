# A replica started slowly after a power cut

Found by: a run on 96 machines, whose replicas took 7, 12 and 27 s to start with journals of 311 MB.

**Cause.** A replica checks every record at its start, in the order of the keys and through a map on which bbolt turns reading ahead off. With nothing cached, that is one wait for the disk for each 4 KiB.

**Fix.** It first reads the file once in order.

**Test.** `BenchmarkStartWithNothingCached`, with 300 MB on a busy machine's virtual disk, and three starts each. A start took 11.4 s before, while reading the file in order took 1.3 s. It now takes 0.32 s, beside 0.48 s.

**On real processes,** three replicas held 310 MB each, on a machine with several times more work than cores. They were killed, and their files dropped from the cache. The host's own cache often served the virtual disk.

| Restarted, five times | Reading in order | Until `/v1/runs` answered |
|---|---|---|
| One | 0.11 to 0.66 s | 0.32 to 0.39 s |
| All three, which then listen for 2.5 s | 0.20 to 0.76 s | 3.10 to 3.49 s |

The aim is twice the reading, plus the listening. Three of the cold starts missed that, by 0.2 to 0.5 s, where the disks gave over 1 GB/s each.

**Cost.** One more copy of a file that is cached already. It gains nothing if the file is larger than the memory that can cache it.
