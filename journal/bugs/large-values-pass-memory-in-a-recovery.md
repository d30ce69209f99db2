# A recovered node with large values goes far past its memory budget
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAPageOfLargeValuesIsNeverHeldWhole`

**How it showed.** Nodes of 256 MiB held 300 values of 1 MiB within their budget, and reached 346 to 365 MiB as they loaded them after a recovery.

**Cause.** The reader of a base file took a whole page into one buffer, which is up to 128 MiB, and gave all its values in one reply.

**Fix.** It hashes the values as it reads them, and gives about 1 MiB in a reply, as a peer does. The files are the same.
