# Where the time goes at the full size

These questions need many machines, and were written before any started.

1. With 3 billion records on 256 cores, when does each machine finish each phase of the preload, of an epoch and of a start? What do the machines do meanwhile, and why are the last ones last?
2. At what rate does that registry give out, and what gives out first?
3. How long does it take to come back from a power cut under load, now that no read searches all nodes?
