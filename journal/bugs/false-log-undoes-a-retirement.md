# A retired sealer could win its seat back through a sealer that had missed its retirement
State: fixed
Kind: security
Found by: reading the code, and then shown in the simulation

**How it showed.** One sealer of five was cut off while another was replaced. The retired one posed as its leader, with a log in which it had kept its seat and moved twice. The first signed those seats,
and the true leader took them: the seat had the retired key again.

**Cause.** [A word on the seats](misled-sealer-misleads-the-leaderless.md) was taken if a present sealer had signed it and its tenures were higher, even if its signer knew of fewer retirements.

**Fix** (`sealer/seating`). Such a word is never later than the recorded one. So the lie reaches only those that have missed the retirement too, and [stays with them](seats-outlive-the-log-that-had-them.md).

**Test.** `TestAFalseLogsSeatsDoNotUndoARetirement`.

**Cost.** None.
