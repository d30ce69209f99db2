# Transactions overdrew a publisher's rate by minutes' worth at once
State: fixed
Kind: broken promise
Found by: a model that tested the clients and the write guards

**How it showed.** At `--rate 20`, one node sealed 40 transactions with 5,080 records in 1.5 s. The rate, its burst and one transaction allow 199.

**Cause.** A transaction got its pass if one write fitted, and paid only for the part at hand. So 40 parts of one key bought 40 passes, on which the large parts then entered unchecked. Passes could also be saved up for a minute.

**Fix.** All passes of a name share one overdraft of 128 keys, however old they are. A part draws on it only if all the unpaid keys of its transaction would fit, so some transaction can always finish.
That also bounds the debt which a restart forgets. Charging the whole transaction for its first part was rejected: each of its nodes would then charge for the others' keys.

**Test.** `TestPassesTogetherOverdrawByOneTransaction`.

**Cost.** Above its rate, a publisher may have one part of a transaction refused as `rate_limited` after another was taken. No format changed. Speed was not measured.
