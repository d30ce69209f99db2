# A burst of transactions can make another publisher's plain writes miss a seal
State: open
Kind: broken promise
Found by: a model that traced backlogs of transactions
Test: `TestABurstOfTransactionsDelaysNoOthersPlainWrite`

**How it shows.** In the simulation, with epochs of 1 s, plain writes beside a burst took up to 2.2 s. On real processes that shared two cores, about 1% took over 3 s.

**Cause.** A shard's last batch has both its plain writes and its parts. A node finds how many parts a round has time for only by trying, so a burst's first rounds are late as a whole.

**What was tried.** [Halved epochs](../halved-epochs.md) cut the late plain writes from 4.9% to 0.9% in one pair of runs, but they begin only once a round has been late.
A batch of their own for the plain writes, computed and attested before any parts, was not tried.
