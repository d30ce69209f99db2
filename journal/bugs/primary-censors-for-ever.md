# A dishonest primary can drop writes for as long as it leads, and apply one that it said it refused
State: open
Kind: security
Found by: reading the code

**How it shows.** In the simulation, a publisher whose writes never enter the primary's queue brings them to the backups for 60 epochs. They refuse them, and the primary stays.

**Cause.** Only a primary takes writes, so to its backups and the sealers a censored shard looks like an idle one. A signed write stays valid for two minutes, whatever was said of it.

**Why it is open.** No change within today's protocol helps. Unseating a primary on a publisher's word would let any publisher unseat honest ones. Backups would have to take writes, pass them on,
and complain if one is neither ordered nor refused for a reason that they can check, which overload is not. A refusal could be made final only by sealing it, at the cost of a write.
That is a new protocol for clients and nodes, and was not attempted.

**Meanwhile.** `drain` the node, or `remove --force` it. Use conditional writes where a late one would do harm.

**Test.** `TestAPrimaryThatCensorsIsReplaced`, which is expected to fail.
