# Ordinary hosts

v0.1.0 had run only on bare machines with fixed addresses. Going through what hosts do to a server found these.

| What hosts do | What went wrong | Now |
|---|---|---|
| A systemd unit limits memory | Only `/sys/fs/cgroup/memory.max` was read, which is the limit inside a container and nothing under systemd | `automemlimit` finds the process's own cgroup and its ancestors, in either version |
| A container limits CPU | The process set `GOMAXPROCS` above the limit, which also stops the runtime from following it | Under a limit it only ever lowers the number |
| A new volume holds `lost+found` | `init` and `export` refused it as not empty, and `issue` any folder that existed | It counts as empty |
| A proxy is the only way out | The Go client dialled directly | It obeys the environment, through net/http |
| A credential runs out | The client would not start, so reads and operators' commands failed too | Only writes stop, and say since when |
| A machine gets another address | There was no way to say so | `readdress` |

**GOMAXPROCS.** Leaving it wholly to the runtime would be simpler. But without a limit a node runs a few more threads than
it computes on, so that the kernel and not Go's scheduler puts a read ahead of curve work ([speed.md](speed.md)).
That stays. Under a limit the spare threads would get the whole process throttled, so they go. This is reasoned and not measured,
and a limit that is first imposed after the start is not followed.

**Addresses.** Peers know each other by key, so an address is only a hint, and changing it is no matter of safety. The
ledger's entry for nodes could already carry one, so no stored format changed. A sealer's seat takes the next tenure with
the same key, which reuses the way that replacements spread. Letting a node announce its own address was rejected: a
participant could then aim every client at a host of its choice, and behind NAT it does not know its address anyway.

## Joined files

Two CSV files joined with `cat` stored the record `key` = `value`. A row equal to the header is now skipped and counted. A
row that is a *different* header is worse, since every row under it would go into the wrong columns, so it stops the import.
Following the new header was rejected: `value,key` may also be data, and a wrong guess would swap all that follows.
Of 104 variants of three samples, as spreadsheets and editors save them, none was misread; those refused name their cause.

## Slow witnesses

A witness that took 4 s failed every read. The first guess was the 10 s limit on a read, and raising it changed nothing.
There were three causes.

1. A limit of 2 s, meant for a node's follow-up requests, also covered the wait for cosignatures. Each retry then asked
   about a newer root, so the client chased a target that moved as fast as the witness.
2. A witness takes checkpoints one at a time, so the wait is up to twice its latency. The relay now says whether its
   witnesses are at work, and clients wait up to 30 s while they are.
3. Two slow witnesses each skipped to whatever was newest when they became free, and might never cosign the same checkpoint.
   The relay now names a common one, which moves on when all that work have reached it.

Answering from the newest epoch that is already cosigned would avoid the wait, but "the latest" would then miss a write that
was just acknowledged to someone else.

## Tiles

Nodes serve the root log as C2SP tiles, fetching each from a sealer. The relay could have, but it would have to copy the
whole log first. The specification lets full tiles be cached for ever. They are not marked so here, because their paths
cannot name the registry, and a restore onto the same addresses starts another log.
