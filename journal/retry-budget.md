# A budget for retries

**The problem.** After a power cut, clients' retries raised 5,400 requests a second to 29,000, and the read port took 60% of the cores that the starting nodes needed.
While the servers were off, eight clients dialled 50,000 times a second. A read went through its nodes six times, and each round also asked two nodes that held nothing.
Each loop had its own pause and its own count, and none knew of the others.

## Options

| Option | |
|---|---|
| Longer pauses and fewer rounds | Not built. They slow a lone command as much as a crowd, and bound nothing, since the loops still multiply |
| Charge only the requests that fail, and refund a retry that is answered | Rejected on paper. At a server that takes half of what it is offered, that allows 1.8 times the load. When first requests mostly fail they use it all up, and no read can fail over |
| A breaker for each node, and nothing else | Not enough. Among 30,000 nodes a client meets each too seldom to know that it is down |
| **Each call earns 0.3 of a retry, and a breaker saves what is known to be in vain** | Chosen |

`net/retry` has both, and `js/src/retry.ts` the same budget. A call's first request is free. Every other one is paid for: a failover, a hedge, a later round, a seed, a write that is sent again, a dial, or a quick refresh of the map.
One that cannot be paid for waits, and a round that has sent nothing does not count. These rules were each needed by a case.

| Rule | Without it |
|---|---|
| A client has 40 in stock, and earns at least eight a second | A lone command could not fail over |
| What calls earn lapses in a second | An hour of calm would pay for a storm |
| Retries that are answered in a row earn more and more | A bulk call that met an outage would drain at eight a second. Now 100,000 take 14 round trips |
| Maps and statements come before failovers, and those before repeats | Reads that poll a dead shard would take every turn |
| Referrals, and refusals that need no fault, are free in the first round | Of 100 reads of an archived epoch, some never reached the archive |
| A read that never left its queue costs nothing to move | 200 reads behind a stalling node got 97 hedges |
| A node whose last four replicas were not ready is asked last | With two thirds of 12 nodes starting, the model sent 1.66 requests a read. Now it is 1.02 |
| A write goes at once when its shard has news: another primary, a decision, another kind of failure, or a write that was not refused | It would miss the shard's return, or not learn that it is down. TypeScript's refusal took 34 s, and not 20 |

A node's `Retry-After-Ms`, or else its `Retry-After`, is obeyed for up to 5 s. With `overloaded` it holds back all reads of that node, and otherwise only the one question.
It never holds back another node. Through a front one liar may be at the end of every way, so there it counts for 0.4 s at most.

Writes that are refused as `overloaded` or `rate_limited` are outside the budget. The node's credit already paces them, and if they waited here, newer writes would take their turns until their patience ran out.
So are the reads that a front refuses for their rate, which [its throttle](fronts.md) paces.

Between nodes, the dials of streams that have failed have the same budget, which the messages for those peers earn. A peer that takes no connection is dialled for a call only as often as the breaker allows.
That was not measured.

TypeScript has no breaker for nodes that give no reply. Its calls fail at once when every seed is down, so they would have failed on stale news.

## What was measured

`research/retries/faults.sh` offers 1,000 reads and 500 writes a second to nine nodes, and the fault lasts 12 s. The figures are requests, writes and dials together, for each call that was offered.
Old and new clients ran side by side on a crowded machine, each against its own cluster of commit 8a6c371e. No answer was wrong.

| Fault | During it, before | After | The next 20 s, before | After |
|---|--:|--:|--:|--:|
| All off, and then starting | 9.8 to 17.8 | 0.04 to 0.24 | 1.7 to 2.2 | 1.5 to 2.0 |
| Two thirds dead | 5.3 to 5.9 | 1.10 to 1.15 | 1.3 to 3.2 | 1.4 to 2.0 |
| One third dead | 1.53 to 1.57 | 1.30 to 1.32 | 1.0 | 1.0 |
| All stopped, as in a partition | 0.57 to 0.76 | 0.19 to 0.77 | 1.6 to 1.7 | 1.3 to 1.6 |
| All slow, one run | 1.04 | 1.04 | 1.0 | 1.0 |
| TypeScript, all off, one run | 13.4 | 1.1 | 2.0 | 2.5 |
| TypeScript, two thirds dead, one run | 2.9 | 2.1 | 1.9 | 1.9 |

TypeScript was offered 100 calls a second, and sends 1.2 to 1.6 for each without any fault, since most reads need a referral.
Those servers shed no reads, so overload is shown only by `TestNoFaultMultipliesReads`. It puts eight faults to a model of 12 and of 30,000 nodes, and gets at most 1.36 requests a read.

**The bound holds over a fault, and not in each second.** Calls that waited out an outage have their first request left, and send it when service returns. That second has four to ten times the offered load, where the old client's worst had up to 20.
Pacing them would fail reads that a node has room for, and a node that has none says so. The second in which a third of the nodes die has 1.7.

**It costs a few writes.** With two thirds dead, 1,460 were refused against 1,170 to 1,370, since a node that is back goes unnoticed for up to 0.2 s. The first version refused 1,500 against 1,090.
We guessed that the writes were waiting for the budget, and gave their last attempts priority, which changed little. More of it was the question for a statement, whose later rounds waited behind the reads, and a gap of 0.4 s between probes.

Refusing 20,000 writes at shards without a quorum took 17.5 to 17.6 s with both clients, whether the other members were killed or stopped.

## A slow holder

A node lost its readers once silences of over 20 ms made up a seventh of its time, and it still got a read whenever it owed none. So one that was always slow, or late for a tenth of its reads, kept them.
Each reply's own wait now counts, from a sixteenth of the time, and such a node gets four reads a second. One shard had 2,500 reads a second, and its primary was stopped for 40 ms in every 85. Each client ran three times, in turns.

| Late reads | Before | After |
|---|--:|--:|
| In the first second | 12.0%, 10.8%, 18.6% | 4.6%, 3.2%, 6.1% |
| In each later one | About 0.5%, and twice 2 to 7% | 0.05 to 0.18% |

So this did not bring back the 9.8% that a hot shard with mirrors once had beside a slow machine, and does not show that they are gone.
