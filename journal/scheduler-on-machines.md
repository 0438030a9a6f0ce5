# The scheduler on 32 machines

## The question

One machine of 32 cores cannot show three things: whether a rehearsal gets quicker on eight times the cores, what processors of unequal speed and a real network do to a crew, and whether a sweep grows with the workers. The targets are stated for 32 workers of eight cores, in turns with 2c2f673d, so that is the smallest cluster that answers them. Four of those workers stand for the small cluster.

Two coordinators have eight cores each. Three replicas and the client have two each. Traffic goes through tunnels that use the machines' own cores, and processors differ by up to a factor of two.
