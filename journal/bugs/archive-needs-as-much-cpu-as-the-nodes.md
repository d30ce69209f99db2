# An archive needed about as much processor time as all the nodes
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestWritesToKnownPagesReadNoRows`

**How it showed.** The manual said to give an archive a third of what the nodes use. With pages of the default size it took 148 µs for a write, and the three nodes 104. On 24 machines eight cores stored 26,000 writes a second, and the backup fell behind for good.

**Cause.** The archive checked each changed page by reading all its rows back from the index, and hashing their values. Nearly every write changes a page of its own. The manual's figure came from pages of 15 records.

**Fix.** The archive [keeps each page's keys and hashes](../cheap-archive.md) in a scratch file, and checks a write against those. `scripts/archive-cost.sh` has pages of the real size, and the manual has [a table for sizing](../../docs/sizing.md#archives).
`TestAFalseRowFailsItsPageWhateverIsRemembered` shows that a false, missing or added row still fails its page.
