# After an outage of 10 s, a Go publisher of large values stays at one write for each node and epoch
State: open
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** An import of 600 values of 200 KB takes 10 s. After its network was away for 10 s it sealed three records an epoch, on three nodes, and had not recovered minutes later. Values of 20 KB were back to speed within 21 s.

**Cause.** [The fix for slow uplinks](import-unknown-on-slow-uplink.md) gives a node that was silent a window of 128 KiB. `stream.widen` (`client/uplink.go`) widens it only for a message that left behind half a window of others. A value of 128 KiB or more fills the window alone, so none ever does, and the stream stays narrow until it is idle.

**Test.** The tester's script, among the known issues. The control has no outage.
