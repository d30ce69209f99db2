# Sending a write again

The importer, the bulk delete and transactions each had a rule for resending. The importer's [applied a line twice](bugs/feed-applies-a-line-twice.md) and [forgot a doubt](bugs/feed-calls-applied-write-refused.md),
and only that of transactions [outlasted a split](bugs/split-fails-a-paced-import.md). Now `pending.record` decides for all attempts within one call, and `Write.Again` for a further call.
The options were compared by what they get wrong, and none was timed.

## A write in doubt whose id has expired

| Option | Verdict |
|---|---|
| Send it under a new id | It was the bug |
| Call it `unknown`, and stop the feed | Right, but every cut of over two minutes would end a copy |
| Call it `unknown`, and go on | The copy may lack the line for good, and look alive |
| Read the key's latest value | A put that was applied and then deleted looks like one that never was |
| Read the key at every epoch since the id's | Chosen. An epoch that shows the line seals it. A key that never changed gets the line under a new id, on condition that it still has not. Anything else is `unknown` |

The condition replaces a timer: a last copy under the old id may be ordered and not yet sealed when the node calls the id expired.
The importer's clock alone no longer expires an id, since ids go by epochs and sealing may have stopped. A node's word alone does not either, since it may lie.

## Keeping a copy

| Option | Verdict |
|---|---|
| `import` writes its position to a file that the `start` line names | Its input would choose a file to write, and the two may be on different machines |
| `import` keeps its position as a record in the copy | It needs a key and a right of its own, and the watch cannot read it without that registry's config |
| A shell loop that commits a copy of the state after each import | After a partial import and a long stop, the net difference misses a key that was swapped and swapped back |
| A file between the two | Right, now that a torn line is read, but it is no stream, and grows until somebody empties it |
| The watch writes to the copy | Chosen. Its log already saves each step before printing it, so the only change is when a step counts as printed |

A watch that waited for one seal for each step could never catch up. So it gathers steps for as long as its last wait took.

## Confirming a pipe's steps

Released manuals showed `watch --state S --json | import -`, so that had to become safe too. The first option above was taken up after all. Its input cannot choose a file to write,
since `import` writes only to a file that already has the random name of this run of the watch.

| Question | Chosen | Rejected |
|---|---|---|
| Where are steps confirmed? | In a file, which the next run reads too | A socket. Confirmations that come after the watch has ended or died would be lost, and each loss costs a minute's wait |
| Does the watch wait for a confirmation? | No. It prints on, and only its durable mark lags | A wait for each step, or at the end, never ends behind a filter that buffers |
| When is a reader one that will not confirm? | Once it has read past the start line, is still there, and has not registered a second later | What lies unread in the pipe tells that only without a filter: `tee` takes the first steps before `import` has started. To require confirmations for good, once a state has had one, would change what other readers see |
| What does an `import` do that cannot reach the file? | It warns, and goes on by its bookmark | To refuse would lose the lines that `ssh` has taken by then, and the run with `--into` that follows would lack them |
| Who keeps two runs' writes apart? | The new `import` waits for the old one's lock, and then for its writes, with the code of `--into` | A watch that waited for the lock would never start in a loop that feeds one `import` |

A reader that confirms is always a step or two behind. The log was rewritten only when nothing was unprinted, and would have grown for ever, so it now carries those steps over.

The first test killed the processes at random moments, and passed even while a bug kept `import` from confirming anything: with epochs of 100 ms it had nearly always sent all that it had read. The test now stalls it first.

Twelve pipes, four of them through `tee`, then copied 1,000 writes a second between two real registries for 330 s. They were killed 116 times: the import, the watch, both, or the watch with the next run started at once.
The copy ended equal to the source, in all 151,905 records. Its logs still showed one hole. An import that waited for the lock was overtaken by a third run, and went on without it, so it could have written old values over new. It now stops.

## A bookmark where nothing comes back

Behind `ssh` the watch cannot learn what was sealed, so it cannot keep the right steps. But the two sides can find out afterwards that some are missing.
The start line names the last epoch whose changes the state has passed, and `import` keeps the last epoch that it has sealed. If the first is later, it stops, and `--since` fills the gap.

| Option | Why not, or why |
|---|---|
| Compare the bookmark with the epoch at which the run starts | Most steps have no changes, so a quiet feed would stop after each broken connection |
| Keep the bookmark as a record in the copy | It needs a key and a right of its own, and the copy would differ from its source |
| Compare a hash of the prefix with the copy | It reads the whole prefix at each start, and fails behind a filter, without `--initial`, or beside other writers |
| Have the watch print its last minutes again at each start | Other readers would see lines twice, and no number of minutes is enough |
| Go on with a warning if there is no bookmark | A container that keeps no files would then be wrong in silence after each kill |
| **A file for each state and copy, in the importer's home** | Chosen. It costs each side one more sync for a step |

At first an `import` that could reach the watch went only by the watch's own record of confirmations. But of two imports behind `tee`, the first to start confirms, and in the next run that may be the other.
So a bookmark now counts wherever there is one.

The feed's name and its last change were first kept beside the state, and `--into` had no bookmark. Both [let a copy go on past a gap](bugs/copy-goes-on-past-a-gap.md), which has the options.
