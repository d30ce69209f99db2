# A node that could not read its store fetched the newest cut, which then ended the last copy of a pin
State: fixed
Kind: lost data
Found by: reading the code

**How it showed.** In the simulator. Two members had new disks and lacked the pin, and the third started while none of its store could be read. When the reads came back, no node had the pin.

**Cause.** A shard of which a start has read nothing looks absent, so its repair begins [a new life](../failed-reads.md). That outranks the old one with all its history, and replaces only the newest cut.

**Fix.** Such a repair first asks the peers for the page list of each pinned cut, and waits if none has one. A shard of which anything was read keeps its life, and does not wait.

**What is left.** The new life still ends that node's copy of the proof window, as a new disk does. A peer's copy of a pin is not read through beforehand.

**Test.** `TestARepairDoesNotOutrankTheLastCopyOfAPin`.

**Cost.** A node whose start could not read everything takes no new copy of a shard that has a lost pin, until `unpin`.
