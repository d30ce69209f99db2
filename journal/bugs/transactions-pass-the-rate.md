# Transactions overdrew a publisher's rate by minutes' worth at once
State: fixed
Kind: broken promise
Found by: a model that tested the clients and the write guards

**How it showed.** At `--rate 20`, one node sealed 40 transactions with 5,080 records in 1.5 s. The rate, its burst and one transaction allow 199.

**Cause.** A transaction got its pass if one write fitted, and paid only for the part at hand. So 40 parts of one key bought 40 passes, on which the large parts then entered unchecked. Passes could also be saved up for a minute.

**Fix.** All passes of a name share one overdraft of 128 keys, however old they are. A part draws on it only if all the unpaid keys of its transaction would fit, so some transaction can always finish.
That also bounds the debt which a restart forgets. Charging the whole transaction for its first part was rejected: each of its nodes would then charge for the others' keys.

Appeals added the backups' rates to the primary's, since it must order them. A backup now counts what each primary orders of each publisher (`node/rates.go`), and refuses an appeal while that is ahead of the rate.
It sees only the shards that it shares with that primary. An appeal for a shard whose backups see little of the publisher is still taken, and counts against those backups' own rates.
Clients could instead have stopped appealing after `rate_limited`, but a censor would then give that answer to everything.

A part that was paid for may be sent again free, [16 times](one-part-is-resent-on-the-whole-pass.md) within a minute. So transactions that lacked a part can be sealed together later, though the node took them at the rate.

**Tests.** `TestPassesTogetherOverdrawByOneTransaction` and `TestR21AppealsAddNothingToARate`.

**Cost.** Above its rate, a publisher may have one part of a transaction refused as `rate_limited` after another was taken. No format changed. Speed was not measured.
