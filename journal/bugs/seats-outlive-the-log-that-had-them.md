# A process that has heard of seats which the sealers' log does not have takes no further change of seats
State: fixed
Kind: hang
Found by: reading the code, and then shown in the simulation

**How it shows.** In two ways, of which the first ended with `--trust-disk`: [keepers](../keepers.md) now stop sealers that lack a `readdress`.
- A sealer's `readdress` is committed, and then dropped by a mistaken `--trust-disk`. Those that had heard of it ignore the next sealer's new address, though their own log has it.
- A sealer misses a retirement, and [is given a false log](false-log-undoes-a-retirement.md) by the retired sealer. It keeps that log's seats after it has heard a present sealer.

**Cause.** A recorded word gives way only to one that extends it seat by seat, or that shows its signer retired (`sealer/seating`). Here a present sealer has signed seats that no later log extends.

**Attempt.** The leader repeated a dropped `readdress` by itself, if the recorded word had the log's own successions, the seat's own key, and a higher tenure. That mended one dropped `readdress`.
It did not mend two of one sealer, since an entry raises a tenure by one and a repeated address not at all, nor the second way. Taking the tenure from the entry would change how logs of earlier releases replay.
And the log would rest on one sealer's word, which a false log can have shaped. It was not kept.

**Other options.** The first and the last are now part of the fix, where each answers the other's flaw.
- *Let a word with more retirements overrule.* That covers only the second way. And a folder of an earlier release has new seats with no retirements, so a true but older word would overrule it.
- *Let the leader raise the tenure of the address that its log has.* All would then look for a machine that has moved at its old address.
- *Let the log or its leader overrule.* A leader that wakes from a pause [then ends other processes](woken-leader-ends-other-processes.md).
- *Have a majority sign the seats.* That covers only the second way, and folders of earlier releases have no such signatures.

**Fix.** [No single sealer's word counts](../retired-keys.md) for a log or for the seats.
- A sealer heeds the others at once only while enough sealers or keepers have shown, in the last five seconds, that it has missed no succession (`sealer/assurance.go`). Otherwise it first asks the nodes for three seconds.
- A word with more retirements overrules the recorded one, if several sealers have signed it.
- A sealer whose log lacks a succession, and has gone past it or to other seats, stops and says to empty its data folder. So it marks nothing more.

A sealer that is [emptied or wholly cut off](emptied-sealer-believes-a-retired-one.md) can still be misled, and is then corrected in the same way.

**Tests.** `TestARetiredSealerGivesNoLogToOneThatIsCutOff`, `TestARetiredSealerMisleadsNoSealerThatHearsOnlyItAndTheNodes` and `TestASealerThatWasGivenAFalseLogIsCorrected`.
`TestAReaddressOutlastsTheDisksOfMostSealers` covers the first way.

**Cost.** Format 5: a byte in each check-in, and up to three more signatures with the seats. While only a bare majority of the sealers is up, each surveys the keepers every 1.5 s.
Speed was not measured.
