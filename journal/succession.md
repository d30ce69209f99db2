# One rule for replacing a primary

Seven minutes after [a power cut at the full size](bugs/full-size-recovers-slowly.md), 3,000 shards a minute still failed over. Any two complaints moved a shard, and a move costs its new primary work, so overload fed itself.
Each earlier fix had given one detector an excuse. Now detectors report, and [one rule](../docs/failover.md) decides.

## Showing the storm

`TestFailoversDoNotFeedThemselves` gives 12 simulated nodes one core and one disk each, 70% and 15% busy, and 36 shards. Taking a shard over costs 1.5 s of the core, and a node that is an epoch behind stalls now and then.
Those costs are chosen, not measured, so this shows the loop and not its size. Each cell has the shards that moved, hand-backs included, and how many of 360 writes were late a minute after the trigger, for one seed.

| Trigger | Any two complaints | The rule | The rule, with 32 nodes and 960 writes |
|---|--:|--:|--:|
| A power cut everywhere | 152, 86 | 60, 0 | 191, 0 |
| Three times the load for 20 s | 149, 37 | 36, 0 | 78, 0 |
| A third of the nodes paused for 10 s | 90, 4 | 24, 0 | 60, 0 |

With the rule, shards still moved after that minute only in the larger power cut, where 13 did.
The first design handed all of a node's shards back in one seal. After the pauses such a node stalled and lost them again, which gave 48 moves and 13 late writes. It now gets a quarter with each seal.
250 nodes and 8,192 shards were run only against the rule by itself, in its unit test.

One run of 48 real nodes and 4,096 shards, on six cores of a busy machine, had 7,000 grants in three minutes with bcc03b26. All its writes were late before the fault too, so it shows nothing about recovery. The rule was not run there.

## Choices

| Choice | Taken | Rejected, and why |
|---|---|---|
| Telling dead from slow | Believe silence, and charge the budget if the same process is heard again | Wait for the sealers' own 6 s. Every power cut would cost that. Charging at once would hold up the loss of a rack |
| The budget's unit | Nodes | Shards. One hung disk of three nodes would use any budget that binds at the full size |
| Who compares disks | The rule | Each node, among its peers, as before. That hid the evidence from the sealers |
| A primary that gets nothing sealed | Goes after 8 s, whatever the budget and pause | No exception. A second fault could then stop a shard for two minutes |
| The pause after a restart | None | As for a living node. It was built, and made a node that had died four times wait over a minute for its shard |

Only the last of the rejected ones was built. The cost is that while the budget is spent, a machine that loses power is replaced after 6 s and not one. Shards also return more slowly to a node that stalled. Speed was not measured.

## A node that runs now and then

Such a node is heard too often to be gone, and its backups learn to wait for it, so with the budget spent [it kept its shards](bugs/stuttering-primary-keeps-its-shards.md).
Each cell has the slowest write in the simulation, for one seed.

| Stopped, then running | At first | A sum of pauses that running drains | The length of a spell of pauses |
|---|--:|--:|--:|
| 3 s, 30 ms | 32.8 s | 12.8 s | 9.7 s |
| 2.5 s, 300 ms | 52.6 s | 17.3 s | 11.8 s |
| 5 s, 100 ms | 18.0 s | 14.0 s | 14.0 s |
| 600 ms, 10 ms | 4.4 s | 5.8 s | 5.8 s |

The last column was taken. In both the node measures itself, since only it can tell its own pauses from a peer's, and one that lies gives up only its own shards.
Letting the 8 s with nothing sealed run on through lapses was not built: a trace showed no complaint at all for 13 s, and idle shards would have moved outside the budget.
The first build moved 78 shards when all nodes stuttered together, because those that recovered first blamed the rest. A backup now believes the flag only once it is steady itself.

## A censor that orders only the appeals

Backups see the same whether the primary dropped a write, or the publisher never sent it. So either a censor stays, or a publisher can move a shard. We chose the second, and bounded it: one shard, after a minute of appeals, to a healthy member that is not banned, within the budget.
Sending all of a client's writes through the backups would move nothing, but needs flow control there, under which the primary could again say that it is overloaded. It was not built.

## Which appeals count

At first every appeal counted, and the simulation's impatient clients unseated an honest primary in 76 s. Three excuses followed, one for each false ban: the publisher's other writes were sealed, the key took other transactions, or the part had been offered.
The first two were about other work, so a censor could supply them. Now the question is about the appeal itself: **had the primary the time and the room to put it in a batch unasked?**

| Tried | Result in the simulation |
|---|---|
| Drop the first two excuses | Impatient clients unseated the primary in `TestNodesLeaveAHomeThatTheLeaderCannotHear` |
| An early appeal waits until its id is two epochs old | The same, since those clients' first attempts often go astray. Several waiting appeals also passed the publisher's rate by one write |
| It waits two epochs from its arrival, one appeal of a shard at a time, and stands only for the time that its write waited | Chosen. Those tests and all nine censors' pass with each of six seeds |

Asking whether the primary has sealed *later* work was not built. A censor of an idle shard seals none, and an honest primary orders later parts while an earlier one waits for another shard.
At first room was judged by the batches alone: one with 512 parts or 4 MiB of them excused the primary for 20 to 40 s, since an honest one then refuses writes to a busy kept key.

The cost falls on an appeal that comes within 8 s of its write's epoch, and within about five minutes of another appeal for that shard. It is passed on up to two epochs later.

## What a chance is for a part

A plain write that is in a batch gets decided, and a part need not. So "it was in a batch" [excused a censor](bugs/primary-offers-only-appeals.md) that hid its offers. "The batch was crowded" was wrong both ways:
another publisher could supply the crowd, and a real backlog seldom makes one, since a node's room is mostly below 512 parts for a shard.

The rule is still one for both kinds. An appeal counts unless the primary gave the write its chance unasked, or had no room. A watching backup now asks the leading sealer for a **receipt** of each seal, and judges a part by those.

| A censor could | So |
|---|---|
| Hide its offers, be late with them, or show others than were attested | A round counts only if the seal had the offers of that very batch |
| Offer the part once, behind one that is never whole | It takes two rounds in a row. The first has the part favoured |
| Offer it after its partners have given up | Both rounds must come within four epochs of its id, unless it has no partner |
| Offer it while its partners wait to be called, and not list it | The leader counts an offer as a listing |
| Say that it has no room, so that nobody is called | Such a round counts only if two members attest half the least work that any node has room for |
| Have another publisher crowd its batches | A full round excuses it only toward a publisher that had some of it, or a kept key that was crowded |

An honest primary also has no room if the publisher's transactions wait for another node. The receipt says so, and [two dishonest nodes can feign that](bugs/accomplice-excuses-a-censor.md), for a while.

| In the simulation, with one seed | Before | Now |
|---|---|---|
| Six of seven censors of the tests | Still led after five minutes | Lost the shard, and their honest partner kept its own |
| The seventh, which offers and does not list | 13 transactions of 13 needed an appeal | None did |
| One and a half times the load that a node's links carry, with appeals | Two honest primaries of three lost their shards | None did |
| Three transactions an epoch for one pair of keys, with quick and slow disks | None did | None did |

Two other designs were not built. A flag in each sealed cut would have changed the log and the notices for what only a watched shard needs. To let the leader judge, it would have to remember each
transaction that was left over for a minute, and it cannot see that a part waits for its key.

A missing receipt counts for the primary, which cannot keep one from coming. Interim seals have none. An unwatched shard costs one more number in each attestation of offers.

## An excuse only buys time

Three fixes in a row each judged one more excuse, and each left one that could be feigned. That cannot end, since backups see the same of an honest primary in a backlog and of a censor that acts one.
So backups now keep a second sum, of every appeal that they took, however it was excused and however it ended. At three minutes they complain, and the shard goes to another member for ten.
A publisher could already bring that about in one minute, by appealing without cause. The sum is kept for each primary, so a censor cannot clear it by giving the shard up for a moment.

All figures are from the simulation, with one seed.

| Censor | Before | It loses the shard after |
|---|---|--:|
| An accomplice feigns a backlog, and clients appeal after 1 s | Still led after 5 min | 3 min 20 s |
| The same, after 12 s | The same | 3 min 30 s |
| The same, after 30 s | Still led after 7 min | 5 min 52 s |
| It seals a real load, and says that it is full | Still led after 5 min | 3 min 30 s |
| It spends a plain write on the key in each epoch | The same | 3 min 38 s |
| It puts one writer of a key last | The same | 4 min |
| The second of these, when its ten minutes are over | | 56 s |
| The nine that order only appeals | Lost it | 1 min 12 s to 2 min 46 s |
| The six that stall a transaction of two shards | Lost it | About 2 min 30 s |

### What was deleted, and what was not

| Tried | Result |
|---|---|
| Judge no part, and count all their appeals toward the three minutes. The receipts could then go | The six that stall took almost 5 min, and each one's honest partner lost its shard too. Three of the nine took over 3 min |
| Keep the receipts, and drop all four checks against feigning | Two of the six took almost 5 min, and their partners lost their shards |
| Drop only the checks of the order of favours, and of a publisher's share of a crowd | Chosen. No test's censor depends on them, and one that does now has three minutes |

So the remaining excuses no longer decide whether a censor goes. They have it go sooner, and before the partners to which the same transactions are appealed.

### Honest primaries

| Load, on three shards | Changes of primary, before and now | Transactions sealed, before and now |
|---|--:|--:|
| Three transactions an epoch for one pair of keys, for 12 min | 0, 4 | 720, 716 |
| The same, with fsyncs of 30% of an epoch on all nodes | 0, 0 | 714, 714 |
| One and a half times what one primary's links carry, for 6 min | 0, 2 | 3,485, 7,923 |
| The same, with all links as slow | 2, 6 | 677, 677 |

In the third row the shard found a member with better links. In the last, few transactions land with either rule, and one shard's batches keep growing too old to seal. Why was not looked into.
Under the new rule a second shard's did too, once it had moved to a member of the first.

The budget counts nodes, so with 8,192 shards all in backlog it would let 15 nodes lose about 500 shards in every 32 s, to no purpose. It would also be spent when a machine loses power.
These changes therefore go one shard at a time, at a pace that takes half the budget at most. Against the rule by itself, with 250 nodes and all 8,192 shards asking each second, 720 moved in an hour, and seven of the budget's 15 nodes were always left.
Hand-backs come on top of that. No cluster of that size was run, and the leader's cost of hearing so many complaints was not measured.

The price is a censor's time among them. Nothing tells its shard from the others, so it waits for a round of all that ask, which is about 11 hours if all 8,192 do.
The turns go by shard number and not by the age of a complaint, which a primary can renew with a new generation. While a node is kept from any shard, the planner also gives it no others to lead.

Such complaints can now stand for long. The leader dated a primary's silence and its time without a cut from the first two complaints of any kind, so it now leaves these out of that.

## Lateness of 3 s or more

A review suspected that discarding it wrongs the slowest peers. It stays discarded. No grace covers such a stall, so counting it would only slow the next failover, and its witnesses were right. The budget now bounds what such peers cause.
