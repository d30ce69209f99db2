# A sealer that was passed over with `--lost` never counts as stopped, so a plain restart during its replacement stops roots
State: open
Kind: hang
Found by: an independent tester of the sealers' fixes

**How it showed.** After a full stop one sealer of three stayed dead, and the others went on with `--lost`. Its port was closed, and a successor was invited. Twelve seconds later one of the two
restarted without the flag, as the service does after a reboot. It waited for the dead one, and roots stopped. [The manual](../../docs/faults.md#when-the-sealers-do-not-resume) says that either fact
makes a sealer count as stopped, and no longer names this case.

**Cause.** `Endable` (`sealer/consensus/ended.go`) requires that the silent sealer has spoken to this boot of the leader. A leader that was admitted without it never ends its boot, whatever the evidence.

**Test.** The tester's script, among the known issues. In the control the third dies only after the others have started.
