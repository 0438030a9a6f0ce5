# A quick rehearsal on small machines

## The questions

One machine cannot show what a one-core worker, a tunnel or a stalling host costs, so these need many.

1. **On 96 workers of one core:** where do the 19 to 43 s of registering 2 million rows go? What did model 8's fixes cost against 42831560? Where does each coordinator and conductor spend its time?
2. **On the same,** as the changes arrive: what does each gain, and do spare troupes beat the simpler design?
3. **At full size,** once: are the targets met, where does the time go then, and what does losing the leader and a tenth of the workers add?

## Attempts at full size
