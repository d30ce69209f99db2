# A start on a full disk could take bytes for durable that were only in the file cache
State: fixed
Kind: broken promise
Found by: a model that read the code; it was not seen in a run

**Cause.** After a failed fsync the kernel takes the bytes for clean, so a start writes each log's last append again. A full file system that copies on writing refuses that, and the start went on as if it had not.
The node could then attest a batch that a power cut would take, or trim its WAL behind such a step.

**Fix.** Each log remembers what it could not write again, and does that before its next append. Until then the node attests nothing, and deletes no segment of the WAL.

**Test.** `TestWhatAFullDiskKeptOpenFromWritingAgainComesBeforeAnyAppend` covers the WAL. The store's logs have no test of their own for this.

**Cost.** Such a node attests nothing until it has room. No format changed.
