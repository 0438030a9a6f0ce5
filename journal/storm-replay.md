# Telling the server's limit from the generator's

**Problem.** `lab storm` runs its load generator on the same machine as NSD. A low count of answers may be the fault
of either, and a user would copy it into a plan as a site's capacity.

**Options.**

- Raise the offered rate until answers go missing, and blame the server if every query was sent. Not built: a starved
  generator also misses answers, by timing out on its own connections.
- Keep a fixed number of queries under way, and read from the kernel how much of the time NSD ran or waited to run. Chosen.

**What it showed.** With the machine mostly free, one NSD process answered 48,000 to 59,000 TCP queries a second and was
96% to 99% busy. With over a thousand other threads runnable, two runs gave 3,500 and 3,900. NSD was 72% busy in both, so
both were marked as the generator's limit. Other runs under that load gave 28,000 and 37,000 with NSD at 95% or more:
the check catches a starved generator, but a busy machine still lowers what the server itself can do.

**Wrong guesses.**

- A replay first blamed the generator only for attempts that it did not send. Then a second had 5,101 connections
  made and 429 answered while NSD was half idle. Losses now count against the generator when the server has time to spare.
- The first version asked the kernel for a free port and handed it to NSD. In two of four starts on a machine with thousands of
  connections, NSD found it taken. The port now comes from below the range of outgoing connections, and no
  query is sent before NSD logs that it has started.

## TCP capacity beside UDP

With model 2's retries, the replay of `examples/storm` offered up to 99,000 UDP queries a second beside the TCP ones. NSD
answered nearly all of them, and only 183,365 TCP attempts where the model, at the measured 31,000 a second, served
275,931. (The machine was overloaded, and the generator left 12% unsent.) Second by second, NSD's TCP answers were close
to its capacity times the share of its time that UDP left. So the line that the command prints for a plan was too hopeful.

| Option | Result |
|---|---|
| Keep the figure measured alone, and advise a margin | A third too high in that run. |
| Subtract the storm's peak UDP rate (546fb5a) | Less TCP capacity means more retries, and so a higher peak. It ended at 3,100 a second, and predicted 29,267 answers where NSD gave 149,060. |
| Subtract the UDP rate that the average query meets (6e6df28) | Chosen. NSD answered from 12% fewer to 6% more than predicted, in [six runs](../internal/lab/storm/README.md). |
