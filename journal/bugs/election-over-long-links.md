# Sealers that were 100 ms or more apart split the vote again and again, so one dead leader stopped roots for up to a minute
State: fixed
Kind: hang
Found by: an independent tester of the core

**How it showed.** With five sealers and 150 ms each way, no root came for 10 s, 22 s and over 30 s after the leader was killed.

**Cause.** The random parts of the timeouts were no longer than the delay, so all survivors stood in one term. Each request for a vote, even a refused one, then reset the
rival's doubling timeout, and lined them up for the next round.

**Fix** (`consensus/timing.go`). Only a vote that is granted puts a campaign off. The sealers also take turns by seat, from the one after the last leader, two round trips apart. The round trip is
measured by the check-ins that they already exchange, as the least of the last four, so it is near zero within a site and a passing stall does not count. Wider random timeouts
would have slowed every failover, and still collided now and then.

**Test.** `TestSealersThatAreFarApartElectALeaderAtOnce`, from 40 to 300 ms each way. In the simulation the longest of ten elections took 1.8 s at 150 ms, and 2.8 s at 300 ms. The rerun behaved.

**Cost.** An election starts one round trip later, and two more for each seat that is passed over.
