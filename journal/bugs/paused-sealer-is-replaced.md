# A paused sealer could be replaced while it had the last copy of a slice of the opening key
State: fixed
Kind: lost data
Found by: reading the code, and then shown on the real programs

**How it showed.** Two sealers lost a slice while the third was paused. `join` replaced the third, which then ended and said to delete its folder. The slice was nowhere else.

**Cause.** The guard took three seconds of silence for death, and what only the dead have for lost already.

**Fix** (`admin/evidence.go`). Silence gives nothing up. If the sealer to be replaced may have the last copy of something, `join` is refused and says so. `join --lost` is the operator's word that it is gone for good,
without which its seat could stay empty for ever. A dead sealer whose peers lack nothing is replaced as before, unless three or more of seven are silent.

**Test.** `TestSilenceAloneGivesUpNoLastCopy`. The cases of the older tests in which a dead sealer's last copy is given up now give that word.
`TestJoinGivesUpWhatOnlyALostSealerHas` runs `join` with and without `--lost` on real processes.

**Cost.** One more step for the operator in that case, and a field in `JoinRequest`.
