# Work that grows with the nodes

**The problem.** [One read once made a node ask every other](former-holders.md), and 3,000 nodes never recovered from a power cut. Is there more of that kind?
The test for each request, retry and copy was what happens when 30,000 nodes do it at once. Two answers are not acceptable: that it costs each node, or costs a sealer for each node, as much as the
registry is large; or that late roots cause it, and it makes roots later.

The list comes from reading the code behind the requests that nodes, archives and commands send to sealers, the loops over peers and routes outside the sealers' planner and ledger, and each client's choice of whom to ask.
N is the number of nodes, and S that of shards. Figures for 30,000 nodes are estimates.

## What was fixed

| Cause | It cost | Now |
|---|---|---|
| A pod's readiness probe, every 5 s | The leader's status of every node and shard, and the whole map, for each machine. That is N² without any fault | It asks for a sample: the sealers that are down, and one shard with a quorum. The addresses are in its notice |
| A read at a node that lacks the key, or a client's poll of the map | The node fetched the whole map, or copied all of it to apply a change. A fault makes every map old, and a failing read asks one node at random in each round | The node asks a sealer for that key's route, or passes the poll on. It fetches the map once such questions have cost as much, counting each as 64 entries |
| Changes to the map since an old version | Sealers paced only the whole map, but after a power cut the changes have every route | Changes of over 1,024 entries wait in the same line |
| `shardroot ready` on every machine, after a power cut or a full stop | The machines shared a survey, but each question went through every failure domain, under the survey's lock | The domains are judged once for each survey |
| A node without a new root asks whether it was removed | A new TLS handshake with every sealer each 5 s, with no back-off unless most answered. That is 6,000 a second on each, just when they are late | A node waits 10 ms longer for each node before it, which makes 410 a second. The last of 30,000 learns of its removal in five minutes |
| An inquiry about a shard whose members are all down | The sealer copied the list of all shards, up to eight times for each node and epoch | The list is made once an epoch |

Three options for the map were not built. Answering refusals from the old map would send `curl` to nodes that a shard has left. Fetching at most once a minute would do the same, and each node would still fetch once.
Having nodes fetch the map from each other would move the N² bytes, and not remove them. The chosen rule has a price: while a registry is in its first round of fetches, which takes 50 minutes at 30,000 nodes,
a node that few readers have asked has no map, and names nobody if the sealers are down too.

## What was measured

150 nodes, three sealers and 512 shards ran on four cores, in a network namespace of their own, with 200 writes and 200 reads a second. The kernel counted all dials, the client's included, and a
patch had the sealers count their calls. Another patch slowed each node's own fetches of the map to its pace among 30,000, since otherwise all 150 have it within 15 s. Each build ran three times, in turns.

| Phase | Counted | Before | After |
|---|---|---|---|
| No fault, 10 s | Dials | 94, 76, 84 | 97, 86, 87 |
| Two probes of each node | kB of status | 3,721 each time | 10 each time |
| | Whole maps | 145 each time | 1 each time |
| One sealer dead, 10 s | Dials | 212, 538, 219 | 516, 535, 257 |
| Two sealers dead, 30 s | Dials | 4,910, 5,062, 4,999 | 4,732, 4,820, 4,684 |
| | Questions about removal, at the last sealer | 759, 821, 801 | 686, 689, 685 |
| | Questions for the newest root | 2,331, 2,359, 2,368 | 2,365, 2,364, 2,356 |
| Everything off, 5 s | The client's dials | 45,996, 46,310, 46,113 | 46,282, 45,897, 46,346 |
| About 44 s from the start after that | Dials | 13,527, 9,751, 11,349 | 13,090, 12,993, 13,536 |
| | Whole maps | 10, 46, 2 | 14, 19, 2 |
| | Other questions about the map | 24, 23, 38 | 602, 636, 526 |
| | kB of both | 101, 406, 30 | 159, 196, 37 |
| | Questions for statements | 323, 445, 327 | 450, 422, 170 |

Every run had all its copies at the end, and no wrong answer.

**A wrong guess.** The power cut was expected to make nearly every node fetch the map. At most a third did, since one client's 200 reads a second reach few nodes at random, and a node that has no notice yet answers from the map on its disk.
So this cluster shows no gain from the rule for the map, and it shows many more small questions. The builds did not start equal: the old one's probes had put a map on every disk, and most of the new one's nodes had none.
The gain is shown only by `TestAStrayReaderDoesNotMakeANodeFetchALargeMap`, in which one read among 3,000 nodes fetched 3,009 entries, and now fetches under ten.
The spread of the questions about removal also shows little among 150 nodes, whose last waits only 1.5 s longer.

In `BenchmarkEveryMachineAsks`, 1,000 machines' questions about one survey took 887, 875 and 805 ms, and now take 1.0, 0.9 and 1.1 ms.

## What is bounded

| Work | Bound |
|---|---|
| A forwarded read, or a batch that is gathered | 24 nodes for a key, within 7 s. They ask nobody else |
| A refusal | It names 12 nodes. A redirect probes only those |
| Readers' questions to sealers: old cuts, roots, tiles, the clocks' steps | 48 at once from a node. A sealer works on past cuts with at most half of its cores |
| A tile beyond a node's log | A few questions for the newest root at once, and then one in 2 ms times N |
| A node that is read while roots are late | If its peers have no later epoch either, it asks for the newest once in 2 ms times N, which makes 500 a second in all. One that is cut off still asks each second |
| The status for `/metrics` | A sealer uses one again for many times as long as it took to get |
| An inquiry about outcomes | No question to another node, and eight an epoch to the sealers |
| A statement | It comes in the notice, with log S hashes for each of the node's shards |
| An annex | One fetch and one sync on each node when it changes, and never more than one for a notice. It does not change from epoch to epoch, and grows with the archives and not the nodes |
| Lineage | One sort of the shards on each sealer for an epoch. A notice has only that of the node's own shards |
| The map and the list of archives, in the background | Ten a second from all nodes together, for each |
| The opening key, whole maps, statuses and lists of commitments | A sealer sends 48 MiB a second of the first and 24 of the others, and refuses the rest |
| Pulses, and notices from peers while no sealer answers | Only the holders of the node's own shards |
| Word of a silent sealer | A node passes it to those holders once, and they pass it to nobody |
| A dead home | Each of its nodes moves to its second sealer, to which it is connected already from 128 nodes on |
| An archive's lease | The sealers once a second, and then at most 24 keepers |
| A starting sealer's assurance | The other sealers and the keepers, ten times a second |
| The leader's checks of ports, and its visits to nodes that are down | 100 nodes a second, for each |
| A read in the Go client | Six rounds of 24 nodes, and 12 seeds that may each lead to 8 |
| An inquiry in the Go client | Three passes over the shard's holders and three other nodes |
| A read in TypeScript | Six rounds of its seeds, each of which may lead to 6 |
| `status`, `members` and `bench` | They list or ask every node, but once, and from one process |

## What is left

These grow with the nodes or the clients, and not with the square. [Idling has since become cheaper](quiet-nodes.md). [Retries have since got a budget](retry-budget.md), which bounds the dials and slows the fetches of maps.

- One client with 400 requests a second dials 9,000 times a second while the servers are off.
- A node dials a dead peer again every 0.2 to 0.4 s, for as long as it has something to send.
- A Go client whose reads keep failing fetches the whole map from a seed every 3 s. The TypeScript publisher always fetches it whole, in JSON.
- Each node keeps the whole map, in memory and on disk. A sealer goes through the whole map for each version from which it is asked for changes, one at a time.
- A node that returns asks a sealer for each epoch that it has missed.
