# `ready` takes two nodes of one machine for two copies of the proof window
State: fixed
Kind: lost data
Found by: an independent tester of the operator's commands

**How it showed.** Of three machines, one has two nodes. A `drain` moves a replica from one of those to the other, and the shard's last write lands during the move. The other two machines get new disks in turn,
and `ready` passes on both. After the first machine's new disk, reads of the window's epochs before that write are refused with `not_held`. Without the move, the second `ready` waits.
The newest records are not harmed.

**Cause.** `eachEpoch` in `internal/sealer/health/history.go` counts nodes, not failure domains. Members never share a domain, but a former holder or a learner may share one with a member.
It takes a quiet shard: a write after the move leaves epochs that only the new member has, and `ready` waits those out. `Uncopied` and `KeepingIn` count a pin's copies in the same way.

**Fix.** One function, `copies`, counts each failure domain once. `ready`, `pin`, the pins' lines in `status`, `remove --force` and the release of a former holder all use it.
A node without a domain counts by itself, as it does among members. So does each process of a local cluster, which has a domain of its own.

**Cost.** After a move within one domain, `ready` can wait for up to a window where it used to pass, and `pin` waits until another domain has a copy.

**Test.** `TestNodesOfOneFailureDomainAreOneCopy`. With the tester's script `ready` waits on the second machine.
