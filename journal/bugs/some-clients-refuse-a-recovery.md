# Clients of 3a833e14, and those that saw a succession which the bucket missed, refuse a recovered registry
State: limit
Kind: broken promise
Found by: the model that wrote the hand-over
Test: `TestALossIsDeclaredAndTheOldClusterCannotComeBack`, and the model in `research/handover`

**The limit.** Both kinds fail with an error, and give no wrong answer. The first needs a later library, and the second the new `reader.json`.

**Why released clients cannot follow.** They take a root only if a chain of successions leads to its signers, each signed by the sealers before. Those keys are lost.
The sealers could sign a succession to the recovery keys beforehand. But it must name its first epoch, and would hold at any time, with no way to dismiss it. Such a client would also take the new log with no word of the writes that were lost, which is worse than refusing.

**The attempt for the others.** Let a hand-over replace successions that the reader knows. The model has that as the flaw `ForsakesLinks`, and finds a takeover in five steps: keys that were dismissed hand the registry over, and a reader that knew of the dismissal follows.
Allowing it only across replaced sealers fails in the same way, since a majority of retired keys can appoint recovery keys under the shorter chain. To such a reader the honest hand-over and the forged one differ only in who holds the keys.
The sealers [can judge a branch](../ending-the-old-cluster.md#branches), because they know which keys are appointed, and because all that they do about it is stop. A reader's saved key does not have those, and could not learn a change that came with the missed succession.

**What narrows it.** A recovery refuses a config that knows more successions than the backup, and `recovery-key list` says whether the last one is backed up.
