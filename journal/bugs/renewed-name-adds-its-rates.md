# Two credentials of one name did not share a rate if their rates differed, so lowering a rate raised it
State: fixed
Kind: broken promise
Found by: an independent tester of the guards

**How it showed.** One name with `--rate 100` and `--rate 90` had 190 writes a second sealed.

**Cause.** Limiters were kept by name and rate.

**Fix.** One [quota](rate-limit-exceeded.md) for each name, counted in time. A write uses its own credential's part of a second, so each credential alone has its own rate,
and together they never pass the higher.

**Test.** `TestANameKeepsItsRateHoweverItConnects`. The original case now seals 2,062 writes where 2,378 are allowed, and its control passes.

**Cost.** None.
