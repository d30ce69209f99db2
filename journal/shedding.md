# Whose transactions are shed

## The problem

The leader [sheds a share of fingerprints](one-commitment.md#the-collapse-at-the-full-size), so that all shards refuse the same transactions. [One share for everybody was unfair, and a load on few nodes escaped it](bugs/shedding-is-unfair.md).
The leader cannot tell an honest prefix on a few nodes from a few nodes that lie. And processes of 17d23150 must go on reading its turns.

## Options

None but the chosen ones was built.

| Option | Why, or why not |
|---|---|
| Believe every node | One liar could have any publisher refused everywhere |
| A share for each pair of node and publisher | With 500 publishers a pair has under one part in an epoch. The shares would differ by chance, and few transactions would stay whole |
| **A share everywhere, and a second at each node that has more than it is believed for** | A liar sheds only at its own shards. Shares are nested, so honest nodes with like loads refuse nearly the same transactions |
| A share for each publisher | The list in every node's turns would have no bound |
| **A share for each of 1,024 queues** | The list has at most 5 KB without salts. A light publisher shares a queue with a given heavy one once in 1,024 |
| A salt on every share | A node of 17d23150 would refuse other transactions than its partners |
| **A salt once a share can grow no more** | Only a publisher that picks its ids gets there. It takes a few seals, in which the leader handles all of them |
| A new field or message | Older processes would fail to decode it |
| **Numbers that no shard has, after the list of unchecked shards** | Older sealers pass them on, and older nodes only look for their own shards there |

Each level finds the most that any queue may have, such that all together fit. It cuts a queue to that at once, and lets it grow by the square root, as before.

## What it costs, and what is left

- A load on somewhat more than a quarter of the nodes takes some seals to settle. Each node is first cut to what it is believed for, which is four equal shares.
- Where only one of a transaction's nodes refuses it, the other parts wait until they are found incomplete.
- While the registry is overloaded, a liar's parts count against the queue that it names.
- A node of 17d23150 refuses the largest share of every publisher's transactions, as it always has.
- A backup sheds an appeal by its own last turns, and has none if it leads no waiting parts. So backups may disagree about one. That was read in the code, and is neither shown nor changed.
- It has not run at the full size.

## Under real overload

With the limit of 10,240 parts a core, [three nodes sealed little over half of what 17d23150 did](bugs/shedding-halves-a-small-registry.md). So we made a build whose limit was 6,000 parts, and offered it 8,000 keys a second for 20 s.
A part waits for about 1.3 epochs, so about 4,500 keys a second would fit. Each row is one run, and adds to the row before unless it was dropped.

| Change | Keys sealed a second | The most parts at one seal |
|---|--:|--:|
| None | 2,021 | 23,218 |
| A share grows by at most a tenth at a seal; dropped | 1,856 | 24,931 |
| Nodes whose shares are within a factor of 1.5 of the median get the median | 2,405 | Not noted |
| The Go client sends a shed transaction last | 2,456 | 27,782 |
| Such a transaction does not count against the room for new ones | 3,356 | 31,321 |
| A share grows by at most a ninth at a seal | 3,437 | 15,495 |

The last three rows took any part that was refused twice for shed. The client now asks that all of a transaction's parts have been refused, since one whose partners wait elsewhere must go first. That was not timed again.

The nodes' own shares had differed by up to 30 points, and up to half of the transactions lacked a part. With one share almost none did, at the seals after a cut.
We had guessed that slower growth would end the swings. It only halves their height. Once its refused transactions pile up, the client still sends few new ones, so the leader sees no load, opens the share, and gets the pile at once.
We did not find what holds the new ones back. The credit that refused parts use up is one suspect. Another is that a shard counts as down after 3 s of nothing but refusals.
