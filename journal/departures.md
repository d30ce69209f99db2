# Who may go, and the window's copies

## The problem

Five bugs had one shape. `ready` looked at its own machine, `drain` at shards, and `remove` at shards or at archives' old reports. Each allowed a step that
stopped the roots or took a last copy. A sixth left epochs of the window with one copy, because nothing ever fetched an epoch that a repair had skipped.

## Where the question is answered

| Option | Why, or why not |
|---|---|
| In the command, from `/v1/status` | That has no keepers or key slices, a machine with only a sealer or an archive has no node to ask, and `remove` must be enforced by sealers |
| In the leader, with new messages | It would start only with format 5, though `ready` matters most during the upgrade to it |
| **At any sealer's desk, from requests that format 4 has** | Chosen. One upgraded sealer is enough. The rule is a pure function of the facts, so the simulation asks the same one |

`ready` does not know which machine is next, so it asks for every other failure domain. It therefore fails on the survivors of three machines, which is true but new.

## Keepers

Refusing the removal of a keeper would not have helped those who switch drained machines off. So a drained, empty node leaves the committee, and is never drawn again.
The first rule dropped it whenever the rest could found a group. Its own test then showed a committee of two beside a dead node, since two of two are a quorum.
It now also stays while the committee would be smaller than silence may make it.

## Archives

A report from after the request stops the find, but not a volume that was deleted or damaged since the last scrub. A scrub does not show those either, since it reads
through caches and open files. So the others read their volumes again, the open one through links to its files. Closing and reopening that would have risked the follower's writer.
Calling the archive needs one request. Carrying the demand in the log and the reports would have changed three stored records.

For `ready`, reports cannot say what a damaged archive can give, or which shards a partial epoch lacks.

| Option | Why, or why not |
|---|---|
| Leave it to the copier's `/readyz` | That was the first way. `ready` asks it only on the copier's own machine, and before the copier has heard of the source |
| Wait until the copier has every epoch | One lost record would hold up every restart for the retention |
| **Ask each archive which others it has yet to get an answer from** | Chosen. It needs no new message, so it works during the upgrade to format 5. An archive of an earlier release cannot say, and is not waited for |

## The window

| Option | Why, or why not |
|---|---|
| Fill every gap | Each move and each new disk would copy and check up to 150 cuts of every shard |
| Pin scarce epochs in the ledger | A pin is for all shards, and there are 64 |
| Let members ask each other | That is a second count, which knows nothing of former holders or domains |
| **Ask the leader, and copy as for a pin** | Chosen. Only nodes with gaps ask, once in eight epochs |

Cuts are named newest first, since each answer says since when it holds. They are copied oldest first, since rows serve only later versions, and the other order would store the shard once for each epoch.

Reports still list gaps and not what a node has. The two say the same once a node knows that it is listed, which the count checks, and gaps need no new format.

None of the costs was measured. Each copied cut reads its whole shard once, so a large, busy shard may be copied no faster than its epochs leave the window.
