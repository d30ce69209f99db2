# A node that could not read the export in its `restore` folder said nothing
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Root copied an export, whose folder is private, to a node that ran as another user.

**Cause.** Every error of `os.Stat` was taken for "no part".

**Fix.** Only a `restore` that does not exist is passed over in silence. Any other failure is logged, once a minute for each shard, and the manual's step says who must be able to read it.
An export's folder stays private.

**Test.** `TestOnlyAPartsOwnBytesGetItBlamed`. In the first case the node now logs why it cannot read the parts.

**Cost.** None.
