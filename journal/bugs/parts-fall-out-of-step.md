# A starved client's transactions end as `conflict`, because their parts keep missing each other
State: fixed
Kind: broken promise
Found by: "many transactions, while a primary dies" in `js/test/transactions.test.js`, beside busy loops
Test: "parts that have missed each other are sent again together" in `js/test/patience.test.js`

**How it shows.** The test and its whole cluster, with epochs of 500 ms, shared one core with 30 busy loops. It failed in 4 of 4 runs: in two that were counted, 50 and 118 of 200 transactions that share no key were not sealed. Beside 6 loops it passed in 4 of 4. No outcome was false.

**Cause.** A primary holds a part for four epochs, and the client sends each part again by itself. The failover put the parts out of step, and the starved client took longer to hear a conflict and resend than a primary holds a part.
A trace at the leading sealer showed 200 parts on one node in epochs 108 to 112, on the other in 116 to 120, and on the first again from 123. No transaction was whole before epoch 127, when the patience of 10 s was all but gone.
By reading, the Go client does the same. With epochs of 2 s it took a client that needs about 8 s from a conflict to the next arrival. With [a seal each second](../one-commitment.md#slow-shards), that is about 4 s.

A second cause lies behind that one. So starved a cluster takes 9 to 19 transactions in a round, and misses every other round. Called parts use up their epochs in those rounds too.

| Tried in TypeScript, beside 30 loops | Outcome |
|---|---|
| A part waits until the others' attempts have ended, and all go together | 12, 36 and 65 were still not sealed. It would also hurt a sound cluster: a part that reaches a new primary just after its partner's conflict would wait out four epochs, and its patience, alone. Not kept |
| A patience of 100 s, only to measure | All were sealed in both runs, the last about 25 and 40 s after the kill. So that cluster needs longer than the default patience, however the parts are sent |

Sending all parts whenever one is sent was not tried. A part would then have several attempts under way, and a refusal of one would no longer show that it was not applied.

**Fix.** Both clients count rounds of conflicts. A part's first conflict has it sent again at once, since a partner may have just reached its shard. After a further one it waits for the parts that
are still in the round before, and they go together. A part that failed for another reason holds up none, which is what was wrong with the first thing that we tried. `TestPartsThatHaveMissedEachOtherAreSentAgainTogether` is the Go test.

The second cause is no fault of the protocol. The first test is unchanged, and so still needs a machine that can fail over and seal 200 transactions within a publisher's patience. It was not run beside 30 loops again.
