# A node that had moved was followed minutes after its ports opened
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestOnlyANodeThatAnswersAtItsOldAddressIsTriedLessOften`

**How it showed.** A volunteer got a new address, and opened its ports 110 s later. It stayed recorded at the old one for another 72 s. The wait could reach five minutes, after which its replicas are replaced.

**Cause.** `followMoves` doubled its rest after every try that moved nothing. That rest is meant for nodes which dial from one address for good, and answer at another.

**Fix.** It rests only if the old address has answered, or the sealers have refused the new one.

**Cost.** A node that answers at neither address is dialled in every round. A round has at most three epochs' worth of those, at twenty a second, so thousands of them would each wait minutes again. They delay a new sighting by one round at most.
