# A process that has heard of seats which the sealers' log does not have takes no further change of seats
State: open
Kind: hang
Found by: reading the code, and then shown in the simulation

**How it shows.** In two ways.
- A sealer's `readdress` is committed, and then dropped by a mistaken `--trust-disk`. Those that had heard of it ignore the next sealer's new address, though their own log has it.
- A sealer misses a retirement, and [is given a false log](false-log-undoes-a-retirement.md) by the retired sealer. It keeps that log's seats after it has heard a present sealer.

**Cause.** A recorded word gives way only to one that extends it seat by seat, or that shows its signer retired (`sealer/seating`). Here a present sealer has signed seats that no later log extends.

**Options**, none built.
- *Let a word with more retirements overrule.* That covers only the second way. And a folder of an earlier release has new seats with no retirements, so a true but older word would overrule it.
- *Let the leader commit the address that it has heard of.* A misled leader would then put a lie into the log.
- *Let the log or its leader overrule.* A leader that wakes from a pause [then ends other processes](woken-leader-ends-other-processes.md).
- *Have a majority sign the seats.* That covers only the second way, and folders of earlier releases have no such signatures.

**Meanwhile.** Repeat the `readdress` that was dropped, or replace the sealer that was misled. Both follow from the rule, and were not run.

**Tests.** `TestSeatsChangeAgainAfterTheOverrideHasDroppedAReaddress` and `TestASealerThatWasGivenAFalseLogIsCorrected` are expected to fail.

**Cost.** Those processes cannot reach a sealer that is moved or replaced later.
