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

## Where

| Option | Outcome |
|---|---|
| The archives' runs in `status` | That was the old way. It needs a sealer, and leaves out the window and the epochs that lack only another shard. It stays for nodes of earlier releases |
| Try each epoch, or search | A month has 1.3 million, and a search can miss a run between two gaps |
| The refusal names the next epoch | **Chosen.** A node has the window and the list of archives without any sealer. The watcher takes the nearest that any names |

The oldest epoch of the window or of the retention may go before a large step has ended. The refusal marks those, and each further try lands twice as far in.
