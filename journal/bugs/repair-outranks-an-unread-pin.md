# A node that could not read its store fetched the newest cut, which then ended the last copy of a pin
State: fixed
Kind: lost data
Found by: reading the code
Test: `TestARepairDoesNotOutrankTheLastCopyOfAPin`, `TestTheLastSoundCopyOfAPinOutlastsARepairBesideUnreadFiles`

**How it showed.** In the simulator. Two members had new disks and lacked the pin, and the third started while none of its store could be read. When the reads came back, no node had the pin.

**Cause.** A shard of which a start has read nothing looks absent, so its repair begins [a new life](../failed-reads.md). That outranks the old one with all its history, and replaces only the newest cut.

**Fix.** Such a repair first asks the peers for the page list of each pinned cut, and waits if none has one. A shard of which anything was read keeps its life, and does not wait.

**Since then.** The store is now [set aside](../setting-aside.md) before anything is written, so a repair outranks nothing and need not wait. The folder keeps the window and the pins until this node has read its own copy of each pin through, and a window has passed.
That holds even if both peers' copies of the pin have gone bad. It did not hold for the window [on a disk that is short of room](cramped-node-deletes-the-last-window.md).
Such a disk still takes the word of two peers for a pin. If both of those copies are damaged and neither peer has noticed, all three have failed at once.
