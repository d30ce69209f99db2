# A spare number whose slice of the opening key is lost keeps a full shard from ever splitting
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** With three sealers the first has the only copy of the key at the start. The slice of the first spare number was cut short there, as an interrupted `tar` leaves it. All machines became `ready`,
and the sealers logged and counted the loss, which [the manual](../../docs/faults.md) says "costs nothing else". A shard then took 15 times its fill and had not split after 100 s, while `status` showed 56 spare numbers.
With the slice it split within seconds. When several shards want to split at once, only the one that draws the number is held up.

**Cause.** `chooseSplit` (`node/split.go`) gives up without a word if it cannot get the slice. The planner calls the split off after eight epochs, and `reserve` (`sealer/ledger/change.go`)
puts the number back at the head of the spare ones, so the next attempt draws it again.

**Fix.** A number that is called off goes to the end of the spare ones. An entry of an earlier release keeps the old rule, since its log must replay to the same roots.
The primary logs that it lacks the slice.

A split is also called off for want of room, again and again, and each attempt would now leave another slice on a disk that is nearly full. So the primary deletes the slice of its last attempt.

**Tests.** Those of `sim/spare_test.go`, and `TestANumberThatIsCalledOffGoesLastExceptInAnEarlierLog`.

**Cost.** Each lost slice that is drawn delays a split by about 25 epochs. Each attempt fetches a slice, and one may stay behind if the primary restarts or changes between two.
