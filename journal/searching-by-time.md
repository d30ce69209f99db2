# What a search by time can promise

`--at` must give the root that was the latest at a time. A client has only what the sealers signed, and its own clock. Four bugs stayed open while the search had only the dates and a list of the steps back,
because dates alone cannot tell a jump from an outage. Clocks that are 20 s ahead for an hour sign the same log as right clocks that have an outage of 20 s, and an hour later fall behind by as much.

## The promise

`--at` goes by the signed dates, and refuses every period that the sealers have seen to be misdated. It is right within 2 s, unless most sealers' clocks were wrong and the log in reach shows no step that set them right.

## Three rules

Each was run on 400 random logs of 600 epochs for each fault, with 50 searches in each. The table counts the wrong answers of 20,000. The first three columns are from [a model](../research/dates/three-rules.patch), which applies to 3a833e14.
The last is the product's search, in `TestNoAnswerIsWrongOnceTheClocksAreSetRight`, with its refusals in brackets.

| Most clocks | A list of steps back | Dates that never fall | Listed steps, modelled | Listed steps, built |
|---|--:|--:|--:|--:|
| Are right, with outages | 0 | 0 | 0 | 0 (0) |
| Step, and are set right | 1,044 | 5,351 | 0 | 0 (3,186) |
| Start wrong, and are set right | 1,016 | 5,303 | 0 | 0 (3,088) |
| Drift, and are set right | 2,144 | 2,385 | 0 | 0 (7,416) |
| Are set right during a full stop | 1,012 | 5,191 | 1,000 | 930 (5,410) |
| Drift, and stay wrong | 12,262 | 12,488 | 12,488 | 12,488 (0) |

Dates that never fall look like the simple cure, and are the worst. A year's outage and clocks a year ahead at a full start look the same, so once the clocks are set right, either the dates step back or readers refuse every root for a year.

## The rule that was chosen

The ledger lists each step of the dates against the sealers' timers, and each seal that no timer spans. The steps cut the log into stretches, and timed steps join those into runs.
Within a run it is known how far each stretch is from the others, but not which is right. Clocks get set right, so the last is taken to be. A stretch is trusted if it is within 2 s of that one. The search answers only if the dates pass the time once, in a trusted stretch or between two.

Building it added four things to the model.

| Addition | Why |
|---|---|
| A stretch is not taken to be right if it ends after the next one began | Clocks an hour ahead that are set right in a full stop leave a fall in the dates. The model trusted that stretch. This is the gain in the fifth row, and it lets the steps of an earlier format, which have no timers, use the same rule |
| Nor is one that is dated before 2024 | Otherwise clocks that were reset from one full stop to the next would make all earlier history look ahead, for ever |
| A full stop is doubted only if it is long enough to undo an earlier step back | The model doubted the first one after any step. A year's step cannot hide in a minute's stop |
| After a jump ahead that nothing has undone, a time within that jump of the log's end needs a new root | The model had no cut-off nodes. Without this, a case that the old search refused would have been answered wrongly |

One answer became a refusal. While the clocks have jumped ahead and are not yet set right, the times before the jump are refused, since that log is also the log of clocks that were behind and have been set right.
One refusal became an answer: a time in a full stop, when the latest root is dated in the client's future. To refuse it takes a client's clock on trust, and that was [a bug](bugs/at-refuses-after-an-outage.md) of its own.

## Measuring a step

| Option | Outcome |
|---|---|
| Compare the dates with when each root was applied | A commit can take minutes while keepers are down, and that would read as a step |
| Use each sealer's own record of the agreed time's leaps | A follower may see the leap before or after the last root, so a new leader would miss it or count it twice |
| The sealer that dated a root tells the others how long ago that was | **Chosen.** It rides on the check-ins, and survives any restart that leaves one sealer up. A leader that has it only for an earlier root allows for the steps listed since |

Each listed step has the dates on both sides. A first draft had only its size, so a search would have fetched two roots for each step, and failed without any one of them.

## Searching a stretch

The old search halved the epoch, so its first request was for the middle of the registry's life, which an archive may long have dropped. This one goes back from the end in doubling strides, and then takes turns at interpolating and halving.
In a log of 1.3 million epochs with a day's outage, 300 searches took at most 35 requests each, and none went back much over twice as far as its time.

## What no search can know

Clocks that drift sign no mark at all, and neither do clocks that are wrong from one full stop to the next. [That is the stated limit](bugs/cut-off-node-hides-a-step-back.md).

| Option | Why not |
|---|---|
| Use the witnesses' timestamps | Witnesses are optional, and cosign only some checkpoints |
| Refuse whenever the log is not seen to go on | It would end every search from a last surviving archive |
| Nodes tell how long ago their latest root came | Not built. A node that has restarted does not know, and a late root looks young |
| Each header signs the last step back | Every released verifier and witness would refuse the header |
| A list that two nodes give, and nobody signs | Built once. The search went wrong if both left a step out |
| A pass that is longer than the step back beside it is a jump | Built once. It chose a misdated root for a time in an outage, after which the clocks fell behind |
