# Idle connections of publishers got every write over 16 KiB refused
State: fixed
Kind: broken promise
Found by: a tester of the clients (a model)
Test: `TestAnIdlePublisherYieldsItsRoomOnlyToAnother`, `TestAWriterYieldsItsRoomToALargeBodyOnceItIsAnswered`

**How it showed.** On a node of 256 MiB, 520 connections each wrote one byte and stayed open. For the next 26 s a write of 40 KB was refused as `overloaded`, though nothing was under way. bcc03b26 does the same.

**Cause.** A large body closes only stalled connections. A publisher's counted as used for 30 s after its last byte, to cover the wait for a seal, and went on counting once it was answered.

**Fix.** A connection counts the answers that it is owed, for requests and for the messages of a stream. With none, it has that favour only against strangers. In the tester's case the first large write is now sealed.
Ending the favour against strangers too would let them close a publisher's connection between two of its writes.

**Cost.** Two atomic additions and a reading of the clock for each request or message, which were not measured by themselves. A full port may close a publisher's connection after one idle second.
