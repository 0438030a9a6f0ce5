# Where the time goes

## The questions

One machine cannot show what a slow machine, a real network or a thousand links cost, so these need many.

1. **On 32 workers of eight cores,** in turns with 2c2f673d: the five rows of [the scheduler's targets](scheduler-on-machines.md), of which the last build has shown none side by side, and `remedy`. What do the machines do in each phase?
2. **On about 1,000 workers of one core,** the brief's full size: where does a rehearsal's time go, can they sweep 1,000 seeds of `halvard` in three minutes, and what breaks first? The first cluster tries the scripts for this one.
