# A sealer that was paused or cut off during a replacement stays out for as long as the successor leads
State: fixed
Kind: hang
Found by: an independent tester of the core, with recorded histories

**How it showed.** In a registry that had replaced a sealer before, one of five was paused while another was replaced. When it returned, the successor led. It
refused the leader with "not known by the key that was shown", `status` called it down, and `ready` failed with "it knows no leader". Roots went on, with one sealer fewer to spare.

**Cause.** A running sealer learns of seats only from the log, which only the leader sends. `tellSeats` (`sealer/amend.go`) answers the polls of one that starts, and not its requests for
votes. The leader's introduction is refused by any process that has heard of an earlier change (`checkIntroduction` in `daemon/introduce.go`).

**Fix.** Any message of the log from a sealer that has missed a successor is [answered with the seats](retired-sealer-ends-its-successor.md), a request for votes too. And every process now believes
an introduction [by the chain that it knows](retired-sealer-captures-first-folder.md), which reaches one that has missed the replacement of all that it knew.

**Test.** `TestASealerThatMissedAReseatingFollowsTheSuccessor`, `TestOnlyAPresentSealerIntroducesTheOthers`.

**Cost.** None beyond those two fixes'.
