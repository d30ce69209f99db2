# After a power cut, nodes on sound disks reported damage
State: fixed
Kind: broken promise
Found by: a model that tested replicas and their disks

**How it showed.** On ext4 with `data=writeback,discard`, nodes logged that a table's index was damaged, and `DataDamaged` fired. Nothing was lost.

**Cause.** That file system discards a file's blocks before its deletion is durable. A table that a fold had replaced came back without its content. In the simulation a segment of the WAL did the same.

**Fix.** A file of the store or the WAL gets a temporary name, durably, before it is deleted (`durable.Condemn`). A start deletes such files.
A sync after the deletion would leave a moment for the same. And a start cannot tell whether a table is needed, if it cannot read its index.

**Test.** `TestADeletedFileThatAPowerCutBringsBackIsNoDamage`, in the simulation.

**Cost.** One rename for each file, and one sync of the folder for each round of deletions. Speed was not measured. No format changed.
