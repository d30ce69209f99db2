# After roots have stopped, a search by time can give a root that no reader had yet
State: open
Kind: wrong answer
Found by: a tester (a model)
Test: `TestKnownATimeInAnOutageGivesTheRootThatReadersHad`

**How it shows.** Seven nodes and three sealers run with right clocks, and a client rewrites one key every 50 ms. The four nodes that do not hold the key, which are most of the keepers, are killed for 24 s. Call the middle of that T.
Even at T + 12 s no node is past epoch 6, and `get` proves the 55th value. Afterwards `get --at T` exits with 0, and proves the 75th at epoch 7. That showed in 3 runs of 3, and not with one node killed. Pausing both following sealers gives the wrong epoch too.

The answer is always just one epoch late, and its writes were all sent before T. But the manual promises the root that was the latest within 2 s, and this one came as much later as the outage lasted.

**Cause.** `Clock.Date` dates a seal when it is proposed. It is shown only once it is kept and signed, and nothing records that wait. The next date agrees with the timers, so no step is listed, and `dates.Log.Find` takes the late root to have been the latest since its date.
The recorder misses this, since it compares only with the signed dates.

**What was tried.** [A patch](../../research/dates/late-roots.patch) has the leader list a timed step of no size after a root that it applied over 2 s late. That needs no new format. New clients then give the epoch before, and by their code released ones would refuse those times.

| During the outage | With the patch |
|---|---|
| The sealers stay up | No wrong answer in the test, and the right one on real processes |
| The leader restarts | Still wrong, since only the proposer knows of the wait |
| Every sealer restarts | Still wrong, and a step that no timer spans has no field for the mark |

It was not taken in, for three more reasons, which come from reading it:

- A leader that applies a root late cannot tell whether the others had shown it in time. It would then give the epoch before for a time after writes were acknowledged, which is worse than this bug.
- While commits are slow, every seal lists a step. Every node then fetches and stores the annex in each epoch, just when the registry is in trouble.
- Those steps use up `ledger.MaxSteps` within hours, after which no earlier time can be searched for.

A client could instead refuse every time in a long gap between two dates. That is never wrong, but it refuses all outages, most of which have one right answer, and [that was a bug](at-refuses-after-an-outage.md) of its own.

**What would fix it.** Each root needs a second signed time, from which nodes had it, as the keepers can tell after any restart. That is a new field in the statement or the header, and so a new format.
