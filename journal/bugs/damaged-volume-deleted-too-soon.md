# A damaged volume was deleted for the disk budget, or for a copy that lacked more
State: fixed
Kind: lost data
Found by: a model that read the archives' code

**How it showed.** In unit tests only. Over the budget, a damaged volume was deleted even if it was the newest, and its epochs were never fetched again. And one that lacked a shard was replaced by a copy that lacked two.

**Cause.** `expire` counted a damaged volume and its copy both against the budget, and passed over a volume that was being written to delete a newer one. It compared only the epochs in which a volume lacked nothing.

**Fix.** The budget leaves out damaged volumes, and takes only the oldest epochs. A damaged volume goes when those pass its end, or once the filler has compared each of its partial epochs with a sound volume, shard by shard.

**Test.** `TestTheBudgetDoesNotDeleteAVolumeForBeingDamaged`, `TestADamagedVolumeIsNotReplacedByACopyThatLacksMore`.

**Cost.** An archive exceeds its budget by its damaged volumes, until they are mended.
