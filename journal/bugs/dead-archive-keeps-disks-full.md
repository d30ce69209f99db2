# With a dead archive, short disks went on refusing puts
State: fixed
Kind: broken promise
Found by: a tester (a model) who tried [the fix before](one-node-ends-the-hold.md)
Test: `TestNodesThatAHoldFillsRefusePutsUntilItEnds`

**How it showed.** An only archive died, and overwrites made the disks short within the next window. The hold kept 150 to 190 MiB of old values beside 49 MiB of live ones, and puts were still refused a minute later. No release had this.

**Cause.** A node took the hold's size to be its store's growth since the hold began, which is a whole window after the archive's death. The values that were replaced in that window never counted, and refused puts added nothing.

**Fix.** The store keeps a running total of what each shard's steps have replaced. The hold's size is the difference between the window's start and its usual start.
To that come the shards that have left the node and are not pinned, and the reserve that a smaller store no longer needs. A disk that is short also counts its distance to the higher mark at which that ends.
Taking the store's size a window earlier would not do: under steady load it includes a window of old values that have gone since. Counting all but the live records would charge older pins to the hold.

Beside a pin, and after a restart or repair, that is only a bound, and [the rows are counted](pinned-values-end-the-hold.md).

**Cost.** Eight bytes of memory for each step, and during a hold two searches for each shard whenever the free space is measured. No format changes.

The forecast that ended a hold [has since been deleted](forecast-ends-the-hold.md), and its tests with it.
