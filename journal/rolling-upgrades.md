# Upgrades without a stop

This mechanism stays for later formats. The step to format 6 [takes a full stop](one-format.md).

## The problem

Each of the three releases needed a full stop, and nothing protected an operator who forgot that. With three machines on
4e21f80 and one restarted on b9282241, that one logged over 850 decoding errors in 25 s, advised `--lost` for two healthy
sealers, and had already marked its folder, so that the old program refused it. The cause was twofold. The peers' protocol
had the same name in every release, and a program raised its folder's version on its own authority, at its first start.

## The design

There is one number, the format, for all files and messages (`format/release`). A program has a range of them, and writes
the one that its folder has. A folder's format rises only on a sealer's word.

| Step | Where |
|---|---|
| Each end of a connection sends its release, its range and its format, and again when the format rises | `net/transport/greeting.go` |
| `upgrade finalize` is checked against the greetings that the sealers hold, and goes into their log | `sealer/admin/upgrade.go` |
| A sealer takes the format from its log, and any process from a sealer's greeting. It saves it, and only then uses it | `app/daemon/format.go` |

The greeting costs one short write for each connection and no round trip, since nobody waits for it before sending. That works
because what a process sends depends on the registry's format, and never on the peer.

## Options

None but the chosen ones was built, so these are arguments and not measurements.

| Question | Option | Verdict |
|---|---|---|
| How peers learn versions | ALPN names with a number | A mismatch ends the handshake before either side is authenticated, and carries no release name |
| | A `wire` message | Its encoding is the very thing that changes |
| | **JSON as the first frame** | Later releases can add fields. The old ALPN names are still agreed to, only to learn who runs them |
| Who knows what each node runs | The log, with each boot's registration | The ledger could enforce the rule, but for nodes only, and 30,000 names would be in every snapshot |
| | The command asks every process | 30,000 handshakes, and operators may not reach the nodes' peer ports |
| | **The sealers' open connections** | Every live process has one. A member that is neither heard nor listed as down makes `finalize` wait |
| How nodes hear of a finalize | A field of the notice | Notices are stored and signed, and archives get none |
| | **A second greeting** | The same path serves a node that returns later, or with its first folder |
| Processes that are down | Refuse `finalize` | At 30,000 nodes some always are |
| | **Go on** | They are refused until they are upgraded, which costs time and no data. So is one that goes back between the check and the commit |

## Telling a full stop from an accident

Folders of formats 1 to 3 must still convert with the documented steps, which have no flag. A new flag or command was rejected for
that reason. "Convert unless an old peer answers" was rejected because a machine that is upgraded alone and is cut off, or is the first
up after a power cut, hears nobody. So a sealer wants evidence. It listens for 3 s, and converts once:

- most of the sealers that are not named as lost run the new program, and none is heard to run an old one;
- nodes in two failure domains do, since a registry with one sealer has a majority on one machine;
- at most a third of the nodes that it hears are old. Requiring none would let one participant hold up the registry.

Nodes and archives convert when a sealer has. Until then a process opens none of its data. One case is left: most sealers and two domains are upgraded while
all the others are cut off. That cannot be told from a full stop with dead machines.

`serve` used to start a crashed process from the program's path, which by then might hold another release. It now
uses `/proc/self/exe` once the path names another file. It does not always do so, since `ps` would then call every process `exe`.

## The test

`TestARollingUpgradeAndARollbackUnderLoad` builds a next release through an overlay, so the product has no code for it. In its new
format every message and log entry has a version that today's program refuses, so a format that was used too early would break the
rollback. It does not change a node's files. Nothing but review makes a later release consult `release.InUse` for each thing that it changes; that release should
run this test with the real one before it.
