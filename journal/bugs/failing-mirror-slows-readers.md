# A mirror whose copies kept failing slowed its shard's readers for ever
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In the simulation, with a mirror that lost every reply that held records. Two minutes after the grant, an overrun member was still halving its readers' rate, for 6 s after each of that mirror's requests.
It was not run on real processes.

**Cause.** Readers give way while a new mirror copies their shard. A mirror that fell silent lost that right after 6 s, but any request renewed it.

**Fix.** They give way for at most 30 s after the shard last gained a mirror. The slowest mirror that was ever measured served after 16 s.

**Cost.** A copy that takes longer then competes with the readers. The planner still keeps such a mirror, and counts it as capacity.

**Test.** None is left. Readers now give way only to [jobs that wait for a core](../scheduler.md), and never to a copy as such.
