# Nodes took a write key of small order, for which one constant signature fits every write
State: fixed
Kind: security
Found by: reading the code, and then an independent tester of the guards

**How it showed.** A publisher vouched for the neutral point as its write key. Two different puts with the signature R = neutral, S = 0 were sealed.
A primary that had seen the voucher could have forged any write that the certificate allows.

**Cause.** `Checker.certify` took any point that decodes. ZIP 215 settles which signatures verify, and says nothing about which keys to trust.

**Fix.** `certify` refuses a key with 8·A = 0. Primaries and backups share that code, so they agree. A key with a torsion part and a large part
still needs its secret, and stays valid.

The same review noted that `WantIDs.After` wraps at its largest value, so that a peer could have a node read all of a shard's notes for an empty
answer. `recallStored` now returns at once when nothing is wanted. The answer was empty before too, so no test tells the two apart.
Its third note, on the timing of the setup, has [a file of its own](setup-timing-tells-secrets.md).

**Test.** `TestAWriteKeyOfSmallOrderNamesNoPublisher`, with all 14 encodings. On the real programs, 0 of 2 such writes are now sealed, and the control passes.

**Cost.** Three doublings for each new publisher that a node sees.
