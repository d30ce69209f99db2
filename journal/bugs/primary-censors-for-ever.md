# A dishonest primary can drop transactions for as long as it leads, and apply one that it said it refused
State: open
Kind: security
Found by: reading the code

**How it shows.** In the simulation, a write is sealed 100 s after all three members have refused it. Plain writes could also be dropped for good, which [appeals](../appeals.md) have ended.

**Cause.** Only a primary takes writes, so to its backups and the sealers a censored shard looks like an idle one. A signed write stays valid for two minutes, whatever was said of it.

**Why transactions can still be censored.** A primary can order a part and yet keep it from being taken, for instance by closing its batch late. No backup can tell that from
a slow node, or from a conflict at another shard. Writes that keep history are parts too. This half is from reading, and has no test.

**Why the false refusal is open.** Take three runs, in which a publisher sends one signed write to the primary.

1. An honest primary is overloaded, and refuses it.
2. A dishonest one says the same, keeps it, and puts it in a batch a minute later.
3. An honest one gets it a minute late, takes it, and puts it in the same batch.

The client sees the same in 1 and 2, so it reports the same. The backups and sealers see the same in 2 and 3, where they must seal it. So `refused` is true in 2 only if the client
tells them of the refusal, or if it withholds that outcome until the id has run out. No message of today does the first. What was tried or weighed:

| Way | Fails because |
|---|---|
| Bring the write to both backups (run in the simulation) | They refuse it as `not_primary`, and attest it 100 s later. If they remembered it, a client with an old map would void its own write |
| Spend the id on a write that changes nothing (run in the simulation) | An id with other content is another write, so both are sealed. If it were not, the liar would still choose which of the two to order |
| Check the refusal with a proof, as `put` checks `sealed` | A proof is of one epoch, and the write lands in a later one |
| Wait out the id, and then read the key at each epoch | Every refusal would take over two minutes, and those times stand still while the sealers do. A shard without a quorum must refuse promptly |
| Date the id back, so that it runs out sooner | The wait is still the client's patience and 8 s, and an `unknown` write can no longer be retried safely |
| Report each refusal as `unknown` | It is true, and tells the users of honest nodes nothing |
| Have the primary sign its refusal | That shows who lied, after the write has landed |

A fix is a new message, by which a publisher withdraws a write at both backups, who store that and pass it on with the shard. Each refusal would then cost two fsyncs at nodes that may
be overloaded, and with either backup down, none could be final. The clients and the manual now say that `refused` and `superseded` are a node's word.

**Meanwhile.** `drain` the node, or `remove --force` it. Use conditional writes where a late one would do harm.

**Test.** `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed`, which is expected to fail.
