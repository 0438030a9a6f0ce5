# One rule ends a saved jump

**Problem.** A look stood for all of its jumps at once, with one time, one weight and one set of places. The journal let any later-dated good look lift it, and only `watch` checked the sources. [Three rounds of patches](bugs/looks-elsewhere-lifted-departures.md) left [seven ways](bugs/saved-jumps-were-lost.md) to lose a jump.

**Decision.** A jump is kept by its source, with its time, places, usual rate, users and limit. It ends only when that source is heard twice, and is quiet against the saved rate for an hour in which its places were captured. Each look carries on all other jumps and says which entries it has read. The journal refuses one that has missed a jump, and lets no other kind of look take its place.

| Option | Outcome |
|---|---|
| Let the journal compare the places of two looks | Not built. It reads no lists, so it would still know nothing of the sources. |
| Save only what is new, and what has ended | Not built. The gate would fold every list, and the report could not show a departure without it. |
| Keep both of two racing looks | Not built. Two small lists can be a departure together. The later is refused, and `watch` looks again. |
| Lift a jump by a signal of a signer | Removed. A resolver that cannot receive the key set has the key, and fails all the same. |
| Drop a small jump once its place is captured | Removed. The gate can make a departure of it later. |
| The first subfolder as the place | Removed. `eu/ams1` and `eu/ams2` were one. The whole path now counts, less its dates, and with the number of captures that ran at once. |
| The watched folder's own name in the place | Rejected. Moving the captures would cost a reason. |
| A file's name in the place, less its digits | Rejected. `storm.pcap` and `repaired.pcap` of one site differ just as `north.pcap` and `south.pcap` do. |
| Only the loudest place | [Removed](bugs/part-of-the-sites-lifted-a-jump.md). A jump has the places of three quarters of its queries. |
| The lowest usual rate that any look found | [Removed](bugs/busy-source-never-grew-calm.md). It was often a guess. |

**Wrong guesses.** The first version added up a source's counts before it took the larger of UDP and TCP, so a fetch over both counted twice. The second counted queries from hours in which the place was not captured against the hours in which it was. Each kept a repaired source's jump, and the seeded test found both.

**Cost.**
- A source that jumps and then vanishes counts for good. Enough of those need a reason.
- So does a busy, sound source whose jump was saved without captures from before the step.
- Folders that are numbered, or dated without a year first, are different places.
- A calm capture that was saved before an older jump lifts that only when it is watched again.
- The list has more for each source, so it is compressed. The gate reads only its addresses. With 50,000 jumps, the first look took 1.5 processor seconds for 1.3, and the next 2.5 for 1.4, in one run each.

**The machine.** Two sites with one address and no subfolders lifted each other's jumps, in one folder or watched apart. A file outside any subfolder now also names its place by the one machine that took its queries: the hardware address on Ethernet, or dnstap's identity. A file of only other machines is no news of it. `TestAnotherMachineLiftsNoJump` failed before in both formats. The cost is a comparison for each query, and a jump that stands for good if its server is replaced. A subfolder is the operator's own word for a site, so it is believed.

| Option | Outcome |
|---|---|
| Refuse to lift a jump, or to save one, without subfolders | Rejected. The last release's guide has a flat folder, and one site needs no other. |
| Keep the watched folder's path while that still exists | Rejected. Scripts give each day's captures a folder of its own, and two machines may have one path. |

**What cannot be told.** Without a machine's name, two sites with one address that are never there at once give the very bytes and folders of one site whose resolver was repaired. So no rule can lift the one jump and keep the other. That holds for raw and cooked links, for files of several machines, and within one subfolder, even with an hour's number below a region and a date. `TestSitesWithOneAddressAndFolderLiftNoJumpOfEachOther` is expected to fail. A list of the last release has no rates, so its sources must be under ten queries a TTL, unless their jumps are found again. A look that a program makes up without a list names no source, and goes by its time.
