# A sealer that was passed over with `--lost` never counts as stopped, so a plain restart during its replacement stops roots
State: fixed
Kind: hang
Found by: an independent tester of the sealers' fixes

**How it showed.** After a full stop one sealer of three stayed dead, and the others went on with `--lost`. Its port was closed, and a successor was invited. Twelve seconds later one of the two
restarted without the flag, as the service does after a reboot. It waited for the dead one, and roots stopped. [The manual](../../docs/faults.md#when-the-sealers-do-not-resume) says that either fact
makes a sealer count as stopped, and no longer names this case.

**Cause.** `Endable` (`sealer/consensus/ended.go`) requires that the silent sealer has spoken to this boot of the leader. A leader that was admitted without it never ends its boot, whatever the evidence.

Two leads of the tester showed in simulation. A sealer that started, reached only the follower and fell silent could not be ended again, for the same reason. And after `join` the
invitation is used, so a seat whose successor had not started was never ended.

**Fix.** The rule was the wrong way round. If the seat's present holder has not spoken to the leader in its newest boot, it was named as lost, or has yet to start, or still needs the leader's answer. Giving it
up then costs nothing, so that is now evidence by itself (`hasMet`, `sealer/deadsealer.go`). The old rule was there for a sealer that reaches only the follower, which would start over after each end,
at two elections a time. That is now asked directly: a check-in names the sealers that its sender hears.

**Test.** Those of `sealer/stopped_test.go`. The tester's script and its control pass.

**Cost.** A check-in has a new field. After `--lost` for a sealer of three there is one more election. One that is silent while it is given a new address counts as stopped too.
A successor that has run and then falls silent is [like any other sealer](restart-beside-a-silent-sealer.md).
