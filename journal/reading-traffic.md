# Reading the root's traffic

**Problem.** A root operator has captures, and not 2 million configurations. The import has to take a million packets a second on eight cores, and may not turn what it did not see into a healthy resolver.

## Speed

The input is `bench/traffic`: one pcap file with 20 million packets from 2 million sources. All runs had eight threads, on a machine that other work overloaded, so the profiles say more than the waits.

| Design | The goroutine that reads the file | The sums by source | In all | Waits in turn, at a load of about 60 |
|---|--:|--:|--:|---|
| It decodes each packet whole (95bed36e) | 16.7 s | 11.9 s | 43 s | 29, 29, 32 s |
| It only takes off the headers, and deals the DNS messages out by client (46f3a294) | 9.7 s | 7.9 s | 38 s | 21, 20, 25 s |

The first column is the gain of dealing out. The second is that of fetching a batch's sources before changing any, so that the waits for memory overlap. The same commit copies the sources into address order, which took the search for fleets and the other serial passes from 3.4 to 1.9 s.

The wrong guess was 400 ns a packet for the libraries, which would have made the first design enough. They took 830.

What is left for the reader is 210 ns a packet in `pcapgo` and 240 in the headers and the dealing. Decoding headers in the parts would halve that, but the client's address picks the part, and TCP must be put together in order. Real captures come as many files, which are read side by side, so it was left. Reading the bytes takes 0.6 s, which is the limit for one file.

Writing each row's cells from its map cost 4.2 s. A record for each shared map costs about 2. `--json` took 72 processor seconds and 3.7 GB as one document, and takes 63 and 1.2 GB in parts on all cores.

`pcapgo`, gopacket's layers, `dnsmessage` and `framestream` do the parsing. dnstap's fields are read with `protowire`, since the generated types allocate each field. That was not timed against them. The tests write with those types, and also read what a real BIND and tcpdump wrote.

## Sums that need no order

Files of several sites cover the same time. Merging them by time would serialise the reading, so each sum is one that any order gives: counts, extremes, and the latest 64 seconds with a key query. "TCP followed a truncation" thus compares the last truncation with the last TCP query, and follows no exchange.

## What stays open

Rows could have listed their candidates: automatic or stuck, with TCP or without. But as an update, such a row would have replaced what a host's own files had shown. So rows have the source `traffic` and hold only what was seen, and `facts/traffic.go` derives the candidates.

## Fleets

The test draws captures with up to 2,560 bystanders, of which half follow a day's rhythm, and two fleets of 200 to 600 that are up to five minutes wide.

| Rule | Captures that did not give just the two fleets |
|---|---|
| Crowded windows at four widths, trimmed to their dense cores | 2 of 20 |
| Cores that lie close are joined | At least 16 of 400 |
| Each core must also be beyond chance by itself | 0 of 400 |

Without fleets, none of 400 captures gave one.

At first two bursts made a member. The lab's real resolvers showed that to be wrong: it asks them on the hour, so one that fetched every two days joined an hourly fleet, and got hourly restarts. A member must now be in over half of the bursts.

## Short-lived addresses

Merging every address that was seen only briefly would merge a whole network of quiet resolvers, and let a stuck one hide behind a healthy neighbour. So an address must be absent for longer than a validator could be, and only equals that follow each other are merged. A capture of one day therefore merges no IPv4 address.
