# A peer that had been a second late did not get all its grace
State: fixed
Kind: broken promise
Found by: a model, reviewing tests that had been eased

**Cause.** The 4 s in which a peer must send a healthy pulse did not allow for its known lateness. The test's peer had been made half as late to fit.

**Fix.** The lateness is added to that limit, and the case "once late" of `TestHowLongAPeerHasLeft` is as it first was.

**What it cost.** A peer that has lately been late, and is then heard but stuck, counts as silent up to 3 s later.
