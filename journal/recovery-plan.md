# What a recovery does before it signs

A hand-over cannot be undone. `init --from` stored it first and [reported afterwards](bugs/checked-time-comes-too-late.md), chose its base by rules of its own, and threw all its work away at any error. No option was timed.

## The plan

The base is the newest epoch whose records the survey finds, and damage lowers it only through `--epoch`. The root log is now copied before the question, so that the plan knows of damaged blocks.

| Question | Options | Choice |
|---|---|---|
| What lies beyond the base? | Any later object, or only one well past it | More than 10 s and 3 epochs. Archives of two ranges never stop in the same epoch, and a charter or a block of roots may be an epoch ahead of the last segment. With no slack, scripts would be refused after most plain crashes. Later roots that equal the base's do not count, since archives of 17d23150 keep idle epochs back for a minute |
| How does a script accept a warning? | A new flag, or `--epoch` | `--epoch`. It names the base, and scripts for the earlier release used it for just that. So a mistyped one is caught only at a terminal |
| Do old nodes that show a later epoch stop a script? | | No, the plan only names it. Nodes without their sealers cannot make a backup any newer |
| Is the question asked before the long work? | | After it, when all checks are made. The bucket and the seeds are looked at again once a person has answered |
| Does an interrupted signing stop the next run? | Keep the signed hand-over and store it again, or note that it was never used | The key's file marks the number as unused until folders are written. That holds in any folder, and no hand-over lies on a disk before the bucket has it |

`verify-export` makes the same plan. It fails for what keeps the backup from being whole, and only warns of what a live one may show.

## Going on

The opening key is kept slice by slice. The replay's database has no log, but a crash leaves it at the end of some batch. Every 5 s, or after twenty times as long as that took, a batch also has a bookmark: how far the run has come, and the pages' fences that have changed.
We first saved no fences, and guessed that reading them again would be cheap. But they lie in the same parts as the rows, so the test fetched every part again.
All records are checked against the root at the end either way. If that fails after a resumed replay, it starts afresh before it blames the bucket.

## One winner

Some servers refuse conditional puts, and some answer 200 and pass over the condition.

| Option | Outcome |
|---|---|
| Probe the server, and have the operator vouch that no other recovery runs | Two operators who both vouch still fork the registry |
| Put a claim under a name of one's own, list, and go on if it is alone | Safe, but the claim of a run that was killed blocks all later ones |
| **Disk Paxos, with the bucket as its one disk** | Chosen. A later run finishes or outbids an earlier one. It takes three puts and three listings, and no probe |

It needs a listing to show what was put before it began. The last put still has the condition, for writers of 17d23150, which rely on that alone.
The same function chooses an export's manifest and the holder of [a seat's first start](ending-the-old-cluster.md#the-first-start).

A recovery that was killed after it had proposed may win during the next run. That run knows the proposal for its own folder's, and follows it with a second hand-over.
A proposal may be of any age, so it is [finished only if it loses no more](bugs/abandoned-recovery-wins-later.md) than the run that finds it.
An export that was killed in that instant leaves its manifest to the next job in the same place, which then reports the earlier epoch.

## Doubts

- We guessed that seeds which hang could use up the 5 s in which a live cluster must show itself. With fifteen such seeds before a live one, three runs of three were refused rightly, so nothing was changed.
- A second recovery [looks at the first one's seeds](bugs/second-recovery-beside-a-live-one.md). If it cannot reach them, or 17d23150 made the first, a cluster that has no archive yet looks like one that has died. The plan names its log, but does not warn.
- A base from the middle of a `restore` closes its prefixes, and `init` says to run `keep-history`, which finds them not empty. Running `restore` again mends that.
