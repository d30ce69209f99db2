# While every store lags, an epoch that is a few seals old is provable nowhere
State: fixed
Kind: broken promise
Found by: [an independent check](../check-after-speed.md), on starved cores
Test: `TestEpochsStayProvableWhileEveryStoreLags`, in the simulation

**Cause.** The read path keeps the versions of three epochs, and looks for older ones in the store. A cut that was still on its way there was in neither, and was refused as `not_held`.

**Fix.** The node tells the store of each cut that is two epochs old and not yet stored. Readers and repairs get it from there, as repairs already did when the disk was full.
