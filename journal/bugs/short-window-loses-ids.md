# With a short window, a retry inside its two minutes ended `unknown`
State: fixed
Kind: broken promise
Found by: reading the code, and then shown by an independent tester of shards

**How it showed.** With `--window 5`, a retry after 45 s got `id_too_old`.

**Cause.** Older ids are kept only in the notes of the store's steps, which were pruned with the window.

**Fix.** A step outside the window gives up its rows as before, but stays for its note until its ids have expired (`Store.KeepNotes`). Lengthening short windows would have kept the rows too.

Ids from before a split, and those of a very busy shard, took [another fix](ids-go-with-a-parent-or-a-long-repair.md).

**Test.** `TestIDsOutlastAShortWindow`. In the rerun the retry got its first outcome.

**Cost.** With a window under two minutes, the steps of two minutes stay on disk: ids and page lists, but no records.
