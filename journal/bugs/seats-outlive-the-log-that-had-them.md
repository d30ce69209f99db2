# A process that has heard of seats which the sealers' log does not have takes no further change of seats
State: open
Kind: hang
Found by: reading the code, and then shown in the simulation

**How it shows.** In two ways, of which the first ended with `--trust-disk`: [keepers](../keepers.md) now stop sealers that lack a `readdress`.
- A sealer's `readdress` is committed, and then dropped by a mistaken `--trust-disk`. Those that had heard of it ignore the next sealer's new address, though their own log has it.
- A sealer misses a retirement, and [is given a false log](false-log-undoes-a-retirement.md) by the retired sealer. It keeps that log's seats after it has heard a present sealer.

**Cause.** A recorded word gives way only to one that extends it seat by seat, or that shows its signer retired (`sealer/seating`). Here a present sealer has signed seats that no later log extends.

**Attempt.** The leader repeated a dropped `readdress` by itself, if the recorded word had the log's own successions, the seat's own key, and a higher tenure. That mended one dropped `readdress`.
It did not mend two of one sealer, since an entry raises a tenure by one and a repeated address not at all, nor the second way. Taking the tenure from the entry would change how logs of earlier releases replay.
And the log would rest on one sealer's word, which a false log can have shaped. It was not kept.

**Other options**, none built.
- *Let a word with more retirements overrule.* That covers only the second way. And a folder of an earlier release has new seats with no retirements, so a true but older word would overrule it.
- *Let the leader raise the tenure of the address that its log has.* All would then look for a machine that has moved at its old address.
- *Let the log or its leader overrule.* A leader that wakes from a pause [then ends other processes](woken-leader-ends-other-processes.md).
- *Have a majority sign the seats.* That covers only the second way, and folders of earlier releases have no such signatures.

**Meanwhile.** Repeat each `readdress` that was dropped, in order. On the real programs a sealer that was moved next then became `ready`, and every process had its address. It did not without
the repetition, or if only the last of two was repeated. Or replace the sealer that was misled: in the simulation all five were then ready, with the log's seats.

**Tests.** `TestASealerThatWasGivenAFalseLogIsCorrected` is expected to fail. `TestAReaddressOutlastsTheDisksOfMostSealers` covers the first way.

**Cost.** Those processes cannot reach a sealer that is moved or replaced later. By reading the code, and not shown in a test, it may be worse: the misled sealer marks the false log with its own key, so it is
a sealer that lies. Under a high ballot that would stop the true group, and could be the base of the next. So correcting its seats alone would be no fix.
