# A registry starts once

## The problem

After the loss of every disk, first folders [signed a second log](bugs/first-folders-restart-the-log.md) under the pinned key. To the processes that is a first start, byte for byte.
Only three things can differ: the time, what the operator's own computer has learned, and the steps that the operator takes. The first start had to stay as it was, and there `ready` runs on the machines before any command runs on the operator's computer.

## Options

None was timed, since nothing here is on the path of a write.

| Option | Why not, or not alone |
|---|---|
| A warning in the manual | It is read in an outage, if at all |
| Always found by a separate command | Every first start changes, with Helm and in scripts too. The command then becomes a habit |
| The operator's computer answers the first start | `ready` and `kubectl rollout status` would wait for a command that comes after them |
| Mix a fresh secret into the key at the first start | `init` could no longer write the configs that clients pin |
| Delete the first log from the kept folders | In folders of early releases that file can be a live log, and the kept folders may be the running ones. It also misses copies |
| Send no `data/` in the repair | It misses the manual of released versions, and whoever repeats the steps of the first start |
| A right that only expires | A registry that is wiped on its first day starts again, and that is when wiping is most likely |
| **A right that expires, that the repair leaves out, and that a mark ends for good** | What is left is below |

## The design

`init` writes `first-start` into each sealer's folder, with a time a day ahead. A founder whose base has sealed no epoch needs that right on most sealers, so that one unused folder or one wrong clock is not enough.
The file `started` ends the right, and one sealer that has it stops the start. A running sealer writes it after its first epoch. So does any command that reaches the registry with a config from the folder that `init` wrote.
It is a file of its own because unpacking an archive again adds files, and removes none.

| Case | What stops the second log |
|---|---|
| The repair, from any folders | It does not send the right |
| The first start's steps, or an earlier manual's repair, from the kept folders | The mark, after any command. Otherwise the expiry |
| A copy made before the first start, or a Secret that fills empty volumes | The expiry, and the mark on any one sealer whose folder is left |
| First folders of released formats | They have no right |
| A first start long after `init` | It waits, and `ready` names the command `first-start`, which a marked folder refuses |

An hour would leave a smaller gap. A day was chosen so that a start on the next morning needs no extra command, which operators would otherwise learn to run without thinking.

## What a tester narrowed

The right had an end but no beginning. A machine whose clock was reset, as a rebuilt one's may be, thus took it for ever, and so did all if the clock of `init` was far ahead. It now counts only in the two days before its end, which still bears clocks that are set to the wrong time zone.

On Kubernetes the operator's computer cannot reach the registry, so no command there ever saw a root, and the kept folders had their right for the whole day. The chart's first start now ends by deleting it.

Sending a folder cannot use its right up, since `tar` only reads, and a send that fails must be repeatable.

## What is left

Every disk is lost within that day, and the operator then sends the right again, against the manual, from a copy of the folders that was made before the first start. That is a restored copy of every disk. It is also the first start itself, and nothing can refuse it.
