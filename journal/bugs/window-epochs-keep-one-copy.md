# Epochs of the window are left with one copy, or none
State: fixed
Kind: lost data
Found by: models, with the checker of histories and in a run at full size

**How it showed.** One member was cut off and replaced while another restarted, and two epochs had one prover. After a power cut, replicas logged 63 times that no sealer had named a past cut.

**Cause.** Nothing fetched the epochs that a repair skips. A replica gave up a logged cut after eight epochs without the sealers' answer, even the last copy; whether that lost any at full size is not known. And a replica that had been damaged still counted for its earlier epochs, which no repair mends.

**Fix.** Members copy scarce epochs, and a former holder stays until there are two other copies. A missed cut is given up only if another node has it, or the shard has no quorum otherwise. Epochs from before damage count only once checked. See [the design](../departures.md#the-window).

**Cost.** A node with gaps asks the leader once in eight epochs, and copies take disk and processor time; not measured. The request needs format 5.

**Test.** `TestTheWindowSurvivesDisksReplacedInTurn`, `TestEpochsThatAMemberSkippedAreCopiedWhenAnotherIsCutOff`, `TestTheLastCopyOfAMissedCutWaitsForSealersThatDoNotNameIt` and `TestEpochsFromBeforeARepairOfDamageCountOnlyOnceChecked`.
