# On a very slow uplink, the writes that the Go client sends first end `unknown`
State: fixed
Kind: broken promise
Found by: trying the fix of a related bug on slower links

**How it showed.** `import` wrote 700 records of 1 KB to a sound cluster over 40 kbit/s, and 415 ended `unknown`. At 48 kbit/s a Go program got `id_too_old` and `unreachable`.
[The manual](../../docs/go-client.md) asks only that one value cross the link in 7 s. At 128 kbit/s, 1,500 are all sealed. No outcome is false.

**Cause.** A new stream signs and launches as much as the node gives credit for, here about 700 KB, before anything is known of the link. Those writes [keep their ids](go-renews-a-signed-write.md), which last two minutes,
and the first 30 s go on a message that never arrives whole. So by the code it also shows on quicker links with a larger credit, or with more nodes. Why new connections timed out at 48 kbit/s is not known.

**Tried.** [Sending those writes first](go-backlog-expires-behind-a-slow-message.md) mended 128 kbit/s.

**Options.** A small first window would cost each new stream an epoch or more, since the first answer waits for a seal. Signing only as the socket takes more, as the Node.js
publisher does, still commits the buffers of a socket and a proxy for each node. Neither was built.

**Fix.** A node echoes an empty frame at once. A new stream sends 8 KiB, asks for an echo, and then sends what the link carries in 3 s at that speed, or at most eight times as much (`client/stride.go`).
Once a stride passes the credit, it asks for no more echoes. A link that turns slow after that, and the parts of transactions, are left to the narrowing of a stream that has fallen silent.

**Tests.** `TestAnImportCrossesAVerySlowUplink`, `TestANewStreamSignsWhatItsLinkCarries` and `TestAStreamEchoesBeforeItsWritesAreDecided`.

**Cost.** A new stream needs three round trips to reach 4 MiB; the effect on latency was not measured. A node offers echoes in its reply's header, so either side may be of an earlier release.
