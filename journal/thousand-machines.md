# The exact play on a thousand machines

## The question

[On 128 machines](play-on-machines.md) a worker computes for an eighth to a third of a play. In one process, `halvard` on 500 troupes sends twice the bytes that it does on 128, and nearly doubles the leader's work. So 1,000 workers may well be slower than 128.

**On about 1,000 machines, how many should a play seat, and which? What are the waits then, also after losing a tenth of them and the leader? Is any leader replaced without a fault, and are the digests one machine's?** A thousand processes on a few cores cannot tell, since they wait for each other's processors. Four machines first try the scripts, and show what holds up a single troupe.
