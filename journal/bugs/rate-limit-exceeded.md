# A publisher with several connections got more writes through one node than its rate
State: fixed
Kind: broken promise
Found by: an independent tester of the guards

**How it showed.** Eight clients with one credential of 2,000 writes a second had 13 to 17 times that sealed.

**Cause.** Each message read the clock once, and `rate.Limiter` sets its own clock back when it is given an earlier time. Two messages that were judged at once
earned the gap between their times again and again.

**Fix.** A name has a `Quota` (`node/pace/quota.go`): the time that its writes have used up, which only moves forward. Reading the clock under the limiter's
lock would have cost a reading for each write, and would not have mended [two rates of one name](renewed-name-adds-its-rates.md).

**Test.** `TestANameKeepsItsRateHoweverItConnects`. The original case now seals 23,716 writes where 27,411 are allowed, and its control passes.

**Cost.** None.
