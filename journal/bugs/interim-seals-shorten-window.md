# While nodes kept failing over, interim seals shortened a request id's two minutes and the window's five
State: fixed
Kind: broken promise
Found by: reading the documents, and then shown by an independent tester of shards

**How it showed.** 21 crashes made 65 epochs in 93 s, and a retry then ended `id_too_old`.

**Cause.** Nodes turned times into epochs by the interval alone, and the window counted every epoch.

**Fix.** A seal says in the log whether it is an interim one, and the ledger lists those. `Interims.Back` is the one way from a span of regular seals to an epoch: for the window, for ids, and for
how old a batch may be, which each sealer used to guess from the roots' dates. An interim seal also extends each lease by one.

A backup accuses a primary of an expired id, so both must find the same limit. A notice therefore carries the recent interims themselves, from which any node gets the same limit for the epoch
by which the batch was judged. For a batch so old that the list does not reach, it gets none, and accuses nobody; the sealers reject that batch anyway. A constant for the worst case
was simpler, but would have let a dishonest primary replay a refused write for 2.6 times as long.

**Test.** `TestInterimSealsShortenNeitherAnIDsLifeNorTheWindow`, which also sends writes on either side of the limit. In the rerun the retry got its first outcome.

**Cost.** While faults last, the window holds more epochs for the same time. New fields in the log's entries and snapshots, and in notices.
