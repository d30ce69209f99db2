# Appeals against a primary that ignores a write

To its backups and the sealers, a censored shard looks like an idle one. In the simulation such a primary still led after 60 epochs.
Unseating it on a publisher's word would let any publisher unseat honest ones. So the backups deliver the write themselves, and complain only of what they have seen (R21).

| Choice | Taken | Rejected, and why |
|---|---|---|
| When a client appeals | When the write is about to fail, one write at a time | After two epochs. Every failover and overload would then bring appeals, and each turns a `refused` into an `unknown` if it is not decided |
| What it sends | The write itself | A probe that changes nothing, which would keep the refusal true. A censor could order the probes alone |
| How a backup tells an appeal from a stray write | A path of its own | The age of the id. A released client with an old map would have its writes passed on |
| Who answers | The backup, from its table of ids | The primary, on a retry. A censor could order the write and go on refusing it |
| The primary's time | Four epochs and 8 s [in good health](bugs/honest-primary-taken-for-a-censor.md), as for a batch to be sealed | Three epochs. A slow shard that survives today could then be taken for a censor's |
| What satisfies a backup | The write is in one of its batches | The write is sealed. A batch that is never sealed already brings a complaint |
| The penalty | No shard is handed back to it for an hour, while the same sealer leads | Calling it faulty. A primary whose disk alone is full refuses too, and has not lied |

None of the rejected ones was built. In the simulation the censor is now replaced, and the write sealed, within the appeal's 20 s.

An appeal also carries a write from a client that cannot reach an honest primary. It costs a refusal up to a second if a backup does not answer a handshake.

## Transactions, and writes that keep history

To order a part is not enough. A primary can attest its batch late, leave out its offers, spoil their terms, or put the part behind a decoy that is never whole.
A backup sees none of the first three, and cannot tell any from a partner that is down. The leading sealer sees all the offers, but no key. So each judges what it can (R22).
Backups report the epochs in which the part had its keys and was not taken. The leader counts those in which this shard's offer was absent, or stood behind one of a lower rank.

| Choice | Taken | Rejected, and why |
|---|---|---|
| How backups learn whether the offer counted | They do not, and the leader judges | A mark in each cut. That changes the log and the WAL, for the sake of a rare event |
| What satisfies them | The transaction is decided | One timely offer. A node that leads two of its shards could offer in each by turns. For that reason the count is also kept by node |
| Where the part goes | Next after the favoured ones | First. Any publisher could then drop all transactions on a page with a part that is never whole, and so would each client whose partner shard is down |
| Whose appeals go first | Each backup's in every other epoch | Those that both have passed. A dishonest backup could then make the honest one see a wrong order, by withholding its copy |
| The penalty | That shard is handed over, and not back for ten minutes | All the node's shards for an hour. Lateness looks the same in a slow node, so overload would move load onto ever fewer nodes |
| Which parts a client brings | That of the shard that failed, and the rest 1.5 s later unless it was refused | All at once. With a shard down, the others' backups would hold up the refusal for 18 s |
| How it ends in vain | Each copy names its last epoch, after which the backup answers `conflict` | As a plain write does, when its id runs out. Each lost conflict would become `unknown` |

None of the rejected ones was built. A liar could also call a whole transaction failed, which cost it its favour. The leader now disbelieves that.

In the simulation, with epochs of 2 s, five kinds of censor each lost the shard, and the transaction was sealed 7 epochs after its appeal. With a decoy on the very key it took 11, and so a second appeal.
A real censor on three nodes then lost its 8 shards at once, and the transaction still failed. The planner, which those tests lacked, evened out the leads by giving it 12 others.
It now gives a banned node none.

The cost is that one failing transaction of a client at a time is refused up to 20 s later.

## What it does not end

- A censor can order just the appeals, and so slow a client to about one write or transaction in 15 s, [until it loses the shard for that](succession.md#a-censor-that-orders-only-the-appeals).
- It takes both backups to replace a primary, and clients do not appeal while another appeal of theirs is under way.
- Plain writes and favoured transactions still go first. A censor can spend any that it holds on the same key, one in each epoch, [for three minutes](succession.md#an-excuse-only-buys-time).

## Why a refusal stays a node's word

Take three runs, in which a publisher sends one signed write to the primary.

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

A new message could let a publisher withdraw a write at both backups, who would store that and pass it on with the shard. Each refusal would then cost two fsyncs at nodes that may be overloaded.
And it would leave the limit in place: a client that reaches only the liar, or the liar and one backup, must still be answered, and the other backup can attest the write.
So no refusal can be both prompt and certain. We built [another form of it](withdrawals.md), and took that out again. The threat model states the limit, and the clients call `refused` and `superseded` a node's word.
What does hold is the bound: `TestAWriteThatAPrimaryCalledRefusedIsNotSealedAfterItsID`.
