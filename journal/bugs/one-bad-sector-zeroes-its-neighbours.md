# Setting a store aside zeroed up to 256 KiB of readable data for one bad sector
State: fixed
Kind: lost data
Found by: a tester (a model) who damaged disks
Test: `TestASalvageLosesOnlyTheBadBlock`

**How it showed.** Each member had one unreadable sector, in values that were 40 KB apart. After a start with a cold cache the shard had `no healthy copy`, though every record could be read on two disks.

**Cause.** The salvage narrowed a failed read down to blocks, but through the file cache. That fails a whole folio for one sector.

**Fix.** The salvage reads around the cache, as the store does.

**Cost.** Each read of a folder that is set aside goes to the disk, and is copied once more. That was not timed.
