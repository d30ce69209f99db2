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
- It has run on the leader's book and in the simulation, and not at the full size.
