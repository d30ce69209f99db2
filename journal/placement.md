# Placement at 1,000 machines

## The problem

A shard stops taking writes when two of its three nodes are down. With 8,192 shards on 1,000 machines, some
pair of machines is down much of the time. Placement cannot change how many shards that costs on average. It
decides how often it costs any, how many peers a node must talk to, and how many machines share a repair.

## The options

`go run -C research/placement .` lays out 8,192 shards on 1,000 machines of three nodes, and kills random sets
of machines 100,000 times for each figure.

- **Random.** Any three nodes on different machines.
- **Six groups a node.** Each node is in six groups of three, and a shard goes to a group. `init` did this first.
- **Six groups a machine.** The same, but the first, second and third nodes of the machines have the same groups.
- **Fixed triples.** Three machines share everything. One machine is left over.

Each "dead" row has the chance that some shard has no quorum, the chance that some shard has no replica up, and
the mean number of shards without a quorum.

| | Random | Six groups a node | Six groups a machine | Fixed triples |
|---|--:|--:|--:|--:|
| Replicas on a node, least to most | 0-21 | 6-9 | 8-9 | 0-9 |
| Peers of a node | 16.3 | 12.0 | 11.9 | 2.0 |
| Peers of a machine | 47.9 | 35.4 | 11.9 | 2.0 |
| Copies from the busiest source | 1.0 | 1.1 | 3.0 | 12.4 |
| 2 dead: no quorum / no replica / shards | 4.8% / 0.00% / 0.05 | 3.6% / 0.00% / 0.05 | 1.2% / 0.00% / 0.05 | 0.2% / 0.00% / 0.05 |
| 3 dead: no quorum / no replica / shards | 13.8% / 0.00% / 0.15 | 10.2% / 0.00% / 0.15 | 3.5% / 0.00% / 0.15 | 0.6% / 0.00% / 0.14 |
| 5 dead: no quorum / no replica / shards | 38.8% / 0.06% / 0.49 | 30.5% / 0.03% / 0.49 | 11.4% / 0.01% / 0.49 | 2.0% / 0.00% / 0.51 |
| 10 dead: no quorum / no replica / shards | 88.8% / 0.58% / 2.20 | 80.7% / 0.40% / 2.20 | 42.3% / 0.18% / 2.22 | 8.6% / 0.02% / 2.17 |
| 50 dead: no quorum / no replica / shards | 100.0% / 61.92% / 58.31 | 100.0% / 50.84% / 58.28 | 100.0% / 21.09% / 58.31 | 92.6% / 3.80% / 58.32 |
| 100 dead: no quorum / no replica / shards | 100.0% / 99.97% / 227.49 | 100.0% / 99.74% / 227.47 | 100.0% / 86.19% / 227.62 | 100.0% / 28.18% / 227.66 |

(The second column is made by adding one spare node and dropping its shards, which is why a few nodes have six
replicas. Before the change to `init` that column read 8-9, and its chances were within 0.3 points of these.)

**Messages** follow a node's peers: two pulses a second to each. That is 33 a second at random, 24 with either
kind of group and 4 with triples. Batches are the same everywhere, since a node leads two or three shards. At
this size groups save little. They matter for large nodes, whose peers at random would be the whole cluster.

**Repair time** was not measured. The table counts the copies that the busiest source sends when one machine is
replaced. At the store's 6.3 us a record, a full shard of 366,000 records is 2.3 s of CPU, so the four would take
about 2, 3, 7 and 29 s. Any of them is short beside the five minutes before a dead node is replaced.

## The choice

Six groups a machine, which [in a crowd are spread over its nodes](ten-thousand-nodes.md#three-nodes-share-all-their-shards). It makes a loss of quorum three times rarer than six groups a node at the same number of
peers, and halves the chance that 5% of the machines take every replica of a shard. Fixed triples are safer
still, but a dead machine's primaries all land on two others, half as much load again for each against a twelfth,
and machines would have to come in threes.

We had expected groups of nodes to be most of the gain. They were a quarter better than random, because three
nodes with twelve peers each gave their machine 35.

## What remains

- With 5% or 10% of the machines down, about 58 or 228 shards have no quorum, whatever the placement. Only more
  replicas would change that.
- Machines are grouped only when the nodes of every failure domain divide evenly, and there are 32 domains or
  more. One machine with an odd count brings back groups of nodes.
- The planner keeps a node's peers few when it moves a replica, but does not look at a machine's. Moves wear the
  grouping down.
- With one replica on each machine there is nothing to group.
