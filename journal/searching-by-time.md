# What a search by time can promise

`--at` must give the root that was the latest at a time. A client has only the roots' dates, its own clock, and the sealers' list of steps back. Fixes for single symptoms had left it unclear what it promised.

## The promise

The answer is dated no later than the time, and the next root is dated later. If the root that was truly the latest and the next one are rightly dated, and in the log that the client sees, the answer is that root or a refusal.
[The manual](../docs/cli.md#times) lists the refusals. Each stands for a second history that has the same dates and another answer.

| Doubt | The other history | What ends it |
|---|---|---|
| Two passes of the time | Either was misdated | A date that no right clock gave: in the future, or before 2024 |
| A pass that is a gap | The clocks jumped over the time | A whole log without a step back, whose latest root is not dated in the future |
| Headers before those that were read | An earlier pass was right | The later epochs took longer than the time is ago |
| Roots after those in reach | The clocks were ahead, and a later pass is right | The sealers' list, a new root, or too few gaps for such a lead |

One measure serves the last three: a gap is an epoch at least twice as long as the lower quartile of those around it. It replaced a limit of 10 s, which refused every time in a registry with longer epochs once that had a step back.
The fixed date stays. A log with a run dated 1997 is also a log that was 30 years ahead and then had an outage of 30 years, and only that date tells them apart. Without it, one reset of the clocks would make all earlier times doubtful for ever.

## What no search can know

Clocks that are 20 s ahead for an hour sign the same log as right clocks that have an outage of 20 s, and an hour later fall behind by as much. Clocks that drift sign no mark at all.
A search sees the same bytes in each history, and the right roots differ. So it is [wrong in one](bugs/at-misses-the-root-after-clocks-step-back.md), unless it refuses in all, and any log may be that of drifting clocks.

| Option | Why not |
|---|---|
| Refuse all times between a gap and a later step back | The list names no gaps, so it needs every header. One step of 2 s would refuse all times since the first outage, and drift would still pass |
| Use the witnesses' timestamps | Witnesses are optional, and cosign only some checkpoints |
| Refuse whenever the log is not seen to go on | It would end [the bug of cut-off nodes](bugs/cut-off-node-hides-a-step-back.md), and with it every search from a last surviving archive, which the last release answers |
| Nodes tell how long ago their latest root came | Not built. A node that has restarted does not know, nor does one of the last release, and a late root looks young |
