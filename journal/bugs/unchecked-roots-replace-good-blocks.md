# One sealer's wrong root could replace the backup's good ones
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** It was shown only in a test. With one wrong header in a sealer's reply, the block that replaced the shorter ones was of no use to a recovery, and a wrong signature in its middle was copied to every new sealer.

**Cause.** The archive counted a reply's signatures, and checked none. It also never asked a second sealer for the roots that the first one lacked.

**Fix.** Each root's signatures are checked against the log that the block makes, and the block ends before the first that fails. The other sealers are asked for what is left. A root that most have answered for and none has does not count as lacking.

**Test.** `TestNoFalseRootGetsIntoABlock` and `TestARootThatTheSealersLackKeepsNoBackupFromBeingWhole`.

**Cost.** The signatures of up to 1,024 roots are checked once a minute.
