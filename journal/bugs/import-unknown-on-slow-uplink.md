# Over a slow uplink, an import ended hundreds of its lines as unknown
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client

Messages had up to 1 MiB, a node says nothing until a whole one has come, and 7 s of silence end a stream. The next stream then did the same.
Now a node that was silent gets messages of 16 KiB, eight at a time, and smaller ones after another silence (`client/uplink.go`). Quick answers double them again.
Starting small would have slowed every bulk load.

Test: `TestWritesFitTheirMessagesToASlowLink`. The tester's script and its control now pass.
Cost: the first 7 s on such a link are wasted, and a node that was paused gets fewer writes for an epoch or two. One value must still cross the link in 7 s.
