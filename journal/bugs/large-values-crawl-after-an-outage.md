# After an outage of 10 s, a Go publisher of large values stays at one write for each node and epoch
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** An import of 600 values of 200 KB takes 10 s. After its network was away for 10 s it sealed three records an epoch, on three nodes, and had not recovered minutes later. Values of 20 KB were back to speed within 21 s. Commit 4e21f80 finishes 15 s after the outage.

**Cause.** [The fix for slow uplinks](import-unknown-on-slow-uplink.md) gives a node that was silent a window of 128 KiB. `stream.widen` (`client/uplink.go`) widens it only for a message that left behind half a window of others. A value of 128 KiB or more fills the window alone, so none ever does, and the stream stays narrow until it is idle.

**Fix.** A message's own bytes count too: what matters is how much crossed the link in 3 s. The window still grows to at most four times that.

**Test.** `TestQuickAnswersWidenAStreamWhateverTheSizeOfItsValues`. In the tester's script all 600 values are now sealed within 20 s of the outage's end.

**Cost.** None known.
