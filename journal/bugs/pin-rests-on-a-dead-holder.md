# `pin` exited with 0 for an epoch that only a dead node might have
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In a test of the sealer's desk, with two members that lacked the epoch and one that was silent. If that one never returns, the pin is never provable.

**Cause.** [The earlier check](pin-accepts-an-epoch-without-a-copy.md) took any silent holder for a copy, even one that had been removed, and so any that was not sure.

**Fix.** Some holder must say that it has the epoch. The exception is a shard with two members that are down or unsure: no one loss takes both, and to refuse
would let the window pass while a pin is the only way to keep the epoch. To pin and also fail was rejected, since a refused command changes nothing. [Both were later reversed](pin-is-confirmed-on-silence.md).

**Test.** `TestAPinNeedsACopyOfEveryShard`, whose case "one is down" used to expect the pin.

**Cost.** If the only copy is on a node that is down, that must be started before the epoch leaves the window. A node counts as up for three epochs after its death.
