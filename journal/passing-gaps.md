# When a watcher passes over epochs, and where it goes on

A watch [skipped epochs that could still be proven](bugs/watch-skips-while-archive-restarts.md). No refusal is proven, so "gone" was first judged from what nodes say. It is now what [a statement](statements.md) says. No option was timed.

## When

| Option | Outcome |
|---|---|
| Wait longer than three epochs | Any outage can be longer |
| Pass only on `outside_window` | A pinned epoch that no node holds would [stop a watch for good](bugs/watch-stops-at-a-lost-epoch.md) |
| Wait while any refusal names a silent node | One liar could name a dead address for ever |
| The same, unless more nodes say `outside_window` | In a tie it waits. A liar that was the only node in reach still [made a watch skip](bugs/lone-liar-makes-a-watch-skip.md) |
| The same, and any two nodes must agree | A liar can put a second address of its own in a map or a referral |
| The same, and two of the config's seeds must agree | The seeds are the only addresses that no node has supplied. It served in format 5, but not with one source |
| The sealers sign the window's start and the archives' runs | **Chosen.** It alone serves a client behind a front. New clients have no fallback, so no liar can plead an older format. An epoch that all holders have lost is waited for until it leaves the window |

## One source

Without a statement, and with one seed or a front, two promises conflict: that a watch skips only what is gone, and that it resumes however long it was away.

Take two registries with the same key and the same roots. The first has a short window and no archive, and its honest node calls an epoch gone. The second still has that epoch, and its liar sends the first one's bytes.
Nothing that sealers signed before format 6 names the window, the archives or the format, so the client cannot tell the two apart. It must pass the gap in the first, and so passes it in the second.

| Option | Why it does not end the bug |
|---|---|
| Never pass a gap on one source's word | It does end it, but then no browser or phone behind a front resumes after the window. That is worse than a skip which `skipped` reports, and whose net difference is proven |
| A majority of the sealers signs what is gone, as it does for the times' steps back | A liar can say that the registry is of an earlier format and has no such statement. It does end the bug once every new client demands one, which we had wrongly ruled out: the registry is simply upgraded before its monitors |
| Put that in the signed checkpoint, where it cannot be left out | No released client could check a root |
| Nodes sign their refusals, and two must agree | The same false claim of an earlier format. A browser also has only the registry key, which names no node |
| The config names the window | It says nothing of archives, and earlier configs lack it |

Under all but the first, the liar can also keep silent until the epoch has truly gone, and then say only true things. So any rule that ever passes a gap lets a lone source hide any epoch, whatever is signed. A signature would only make it wait for the window or the retention.

The first was built in Go, by requiring two seeds always. The liar's case then passed. But on a real cluster with honest nodes, a window of 20 epochs and one seed, a watch that had been away for 12 s was still at its old epoch when it was stopped 30 s later, and nothing could ever move it.
The unchanged program resumed at once. That is no cost in time, but the end of every such watch after plain use, so it was undone.

A caller who would rather stop has that choice. No step hides that it has skipped, and Go's `NextUpTo` with the very next epoch never does.

## Where

| Option | Outcome |
|---|---|
| The archives' runs in `status` | It needs a sealer, and leaves out the window |
| Try each epoch, or search | A month has 1.3 million, and a search can miss a run between two gaps |
| The refusal names the next epoch | A liar chooses how far the watch goes. Nodes still name it, for released clients |
| The first epoch that the statement does not call gone | **Chosen** |

That epoch is the oldest of the window or of the retention, and may go before a large step has ended. The design had overlooked this.

| Option | Outcome |
|---|---|
| Aim twice as far in at each try, as before | It resumes, but passes epochs that are not gone |
| Aim only at the oldest | A step of over two seconds never ends |
| Aim twice as far in, and hold the proven step until the epochs that it passes are gone | It skips nothing that is kept. But the watcher is then at the very edge, and falls off again while its caller stores the large step |
| The same, and prove the next steps while waiting | **Chosen.** `TestASlowWatchResumesAndStillSkipsOnlyWhatIsGone` fails without the wait, and without the steps ahead. Those take at most 64 MiB in Go, and 16 in TypeScript |

The archives' edge had a second trap. Each reports what has expired only every four epochs, so the oldest epoch by the reports is always gone already. The statement therefore has `ArchivedFrom`, which is up to eight epochs past the reports, but never past the retention.
