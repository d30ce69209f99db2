# A watch hangs at a volume that will never open
State: fixed
Kind: hang
Found by: a model that tested the fixes of archives
Test: `TestOnlyAFaultThatMayPassMakesOthersWaitForAVolume`

**How it showed.** An only archive lost a volume's manifest. It reported no gap, and a resumed watch waited for those epochs for ever.

**Cause.** [The fix for volumes that cannot be opened yet](unopened-volume-counts-as-gone.md) took every failure to open one for a fault that may pass. No release has it.

**Fix.** One function says which faults may pass, for the archive's report and for its answers to other archives. A volume with a missing or corrupt file is a gap, though it is kept and tried again.

**Cost.** None.
