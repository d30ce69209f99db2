# A machine could not return from its first folder once the sealers named there had been replaced
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Two of three sealers were replaced, and the third's machine lost its folder. From its first one, its node and its sealer stayed down.

**Cause.** The folder has only the first sealers' addresses and keys. A certificate is no proof of a seat, since retired sealers can sign those.

**Fix.** The leader visits each process that is down, with the registry key's successions and the present seats, signed by its own key for roots. The process follows
the successions from the key that it has, and believes a signer of the last one. Only a process that has heard of no change of seats does so. Any other could be shown a shorter
chain by a sealer that has since retired, and does not record enough to notice. A first folder can be misled that way, as it could already by a founding sealer's disk.

**Test.** `TestANodeReturnsFromItsFirstFolderAfterEverySealerWasReplaced`, `TestOnlyAPresentSealerIntroducesTheOthers`. On the real programs the machine now returns.

**Cost.** Once a seat has changed, one connection every three epochs to each process that is down. A node's peer port takes one visit at a time, from holders of certificates.
The chain must fit a visit's 64 KiB. A folder that `join` wrote after a change of seats is not helped.
