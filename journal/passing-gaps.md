# When a watcher passes over epochs, and where it goes on

A watch [skipped epochs that could still be proven](bugs/watch-skips-while-archive-restarts.md). No refusal is proven, so "gone" has to be judged from what nodes say. No option was timed.

## When

| Option | Outcome |
|---|---|
| Wait longer than three epochs | Any outage can be longer |
| Pass only on `outside_window` | A pinned epoch that no node holds would [stop a watch for good](bugs/watch-stops-at-a-lost-epoch.md) |
| Wait while any refusal names a silent node | One liar could name a dead address for ever |
| The same, unless more nodes say `outside_window` | In a tie it waits. A liar that was the only node in reach still [made a watch skip](bugs/lone-liar-makes-a-watch-skip.md) |
| The same, and any two nodes must agree | A liar can put a second address of its own in a map or a referral |
| The same, and two of the config's seeds must agree | **Chosen.** The seeds are the only addresses that no node has supplied |
| The sealers sign the window's start and the archives' runs | Not built. It alone would serve a client behind a front. It needs a new format and a way for clients to know that it is in use, and says nothing of an epoch that all holders have lost |

## One source

With one seed or a front, two promises conflict: that a watch skips only what is gone, and that it resumes however long it was away.

Take two registries with the same key and the same roots. The first has a short window and no archive, and its honest node calls an epoch gone. The second still has that epoch, and its liar sends the first one's bytes.
Nothing that released sealers sign names the window, the archives or the format, so the client cannot tell the two apart. It must pass the gap in the first, and so passes it in the second.

| Option | Why it does not end the bug |
|---|---|
| Never pass a gap on one source's word | It does end it, but then no browser or phone behind a front resumes after the window. That is worse than a skip which `skipped` reports, and whose net difference is proven |
| A majority of the sealers signs what is gone, as it does for the times' steps back | That is the likeliest next step. But a liar can say that the registry is of an earlier format and has no such statement, so only a config that demands one would gain. The sealers also do not know of an epoch that all holders have lost |
| Put that in the signed checkpoint, where it cannot be left out | No released client could check a root |
| Nodes sign their refusals, and two must agree | The same false claim of an earlier format. A browser also has only the registry key, which names no node |
| The config names the window | It says nothing of archives, and earlier configs lack it |

Under all but the first, the liar can also keep silent until the epoch has truly gone, and then say only true things. So any rule that ever passes a gap lets a lone source hide any epoch, whatever is signed. A signature would only make it wait for the window or the retention.

The first was built in Go, by requiring two seeds always. The liar's case then passed. But on a real cluster with honest nodes, a window of 20 epochs and one seed, a watch that had been away for 12 s was still at its old epoch when it was stopped 30 s later, and nothing could ever move it.
The unchanged program resumed at once. That is no cost in time, but the end of every such watch after plain use, so it was undone.
A signed statement would do the same behind the front of every released registry, and for a pinned epoch that all holders have lost.

A caller who would rather stop has that choice. No step hides that it has skipped, and Go's `NextUpTo` with the very next epoch never does.

## Where

| Option | Outcome |
|---|---|
| The archives' runs in `status` | That was the old way. It needs a sealer, and leaves out the window and the epochs that lack only another shard. It stays for nodes of earlier releases |
| Try each epoch, or search | A month has 1.3 million, and a search can miss a run between two gaps |
| The refusal names the next epoch | **Chosen.** A node has the window and the list of archives without any sealer. The watcher takes the nearest that any names |

The oldest epoch of the window or of the retention may go before a large step has ended. The refusal marks those, and each further try lands twice as far in.
