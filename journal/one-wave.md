# A hot shard's mirrors come in one wave

Readers' claims were later [taken out](bugs/one-reader-gets-all-mirrors.md), since anybody could abuse them.

At [the full size](full-size.md#the-second-run), a shard that turned hot at 50,000 reads a second was late for 26 s, and up to a fifth of all writes with it.

## What the logs showed

The first mirrors were granted 0.3 s after the load began, and served 3.5 to 5 s later. But there were 16, and the shard ended with 128, granted after 0, 7, 13, 15 and 21 s.

| Found | Changed |
|---|---|
| The primary counted 700 to 1,400 reads a second. Clients held the rest back, so nothing was refused or queued on any node | A client whose reads of a shard wait tells a member how many its callers begin. An overrun shard gets room for up to 20 times that, which is 122 one-core mirrors |
| Two hot shards took the same few machines, since only those were under 40% busy | Loaded machines come before those that serve another hot shard |
| A client marked a whole node as copying. So the second wave took the first out of service: 32 mirrors served 31,000 reads a second, and then 12,000 | A mirrored shard has a mark of its own for each holder |
| A mirror's copy ran ahead of the batches of its own shards | It runs beside them. We did not measure this |
| After a power cut everywhere, the planner dismissed all mirrors: they counted as down while they loaded, and no reads were counted. Some 500 copies were made again | They stay while they load, for up to five minutes |

## The floor

Noticing takes two pulses, and the grant a round of the sealers' log: 0.5 s. A mirror takes in 85 MB and passes as much on, which is 1.5 s of those machines' tunnels beside 1 s of hashing and storing.
The backlog of those seconds then takes a third as long again. So whole copies cannot end the miss in under 4 s, and we expect 7 or 8.
The limits allow 0.6 s in a minute, so **the first minute of such a flood misses them with any design that copies on demand**.

## Options

| Option | Why not |
|---|---|
| A larger first wave | A cold primary is overrun by 350 reads a second, and that once had every machine copy its shard |
| Count the reads that are refused or queued | There are almost none |
| A header on each read | It costs every read something, and would wait in the client's queue |
| Mirrors that hold only the keys which they serve | The copy would be 1 MB, and the floor about 2 s. But a replica cannot apply a batch without all its pages, so this is a second way to follow a shard |
| **A request of its own, twice a second while reads wait** | Chosen. Anyone may send one, so it only sizes the relief of a shard that is overrun. Browsers and small clients send none, and get waves as before |

## The result

On one machine, 96 nodes ran with [a patch](../research/reads/slow-holders.patch) that makes them a tenth of those machines: a member serves 80 reads a second, a mirror 250, and a copy takes 3 to 5 s.
One client began 5,000 a second. So this measures the planner and the client, and not the copy. The changes have no figures of their own.

| Build | Seconds in which the median read was over 25 ms | Waves |
|---|---|---|
| Before | 17, 16 | 3 |
| Room for 12 times | 8 | 1 |
| Room for 20 times | 8, 8, **10** | 1, 1, 2 |
| Two hot shards, before | 15 | 3 |
| Two hot shards, 12 times | 11 | 2 |

In the runs with two waves, we take it that the client's word came after the first grant. The rest then come with the next seal, 2 to 4 s later.
On 60 real machines at 12,500 reads a second, with 12 times, the shares of late hot reads in each 6 s were 99.7, 57, 3.4 and 1%. Of the registry's acknowledgements 8.5, 8.7 and 1.5% were late.

## Wrong guesses

- **Twelve times is too little.** A holder then had 660 reads a second beside its own shards, and 1.7% stayed late. At 380 it had been 0.46%. With 20 times, half of a full-size registry copies at once, which we have not run.
- **A first version allowed no second wave until the first was warm.** When the members had looked fast, the first was too small, and reads were late for 24 s. Mirrors that serve, are overrun, and gain little on the backlog now get help at once.
- **We looked for waste in the copy.** A mirror's process spends about 0.6 s on it, in a flat profile, so we left it.
