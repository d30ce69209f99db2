# Membership

At first the nodes and sealers were fixed by `init`, and a certificate from the offline authority was all that a
peer had to show. That left no way in for a new node, and no way out for a bad one.

## Where operators talk to the sealers

| Option | For | Against |
|---|---|---|
| A third, HTTPS port on each sealer | curl works | Another port in every plan and firewall, and a second set of JSON types |
| Through a node, which forwards | No new way in | Nodes belong to anyone, and would see or forge orders |
| **One request on the peer port, under its own ALPN name** | The same codec, limits and fuzz tests | That port now finishes a handshake with anyone |

An anonymous visitor can send 64 KB, and an unknown invitation is refused from local state, so it cannot add to the
log. A change carries a random id; the sealer that took it relays it to the leader and answers when it applies that
id itself. The first idea was to poll the state until it showed the change. That is wrong for `drain --undo` or
`unpin` on a follower that is cut off: its stale state already shows what is wanted. A question is preceded by an
empty entry for the same reason.

## Who certifies a newcomer

The node must make its own key, the authority's key should stay offline, and joining should be one command.

| Option | Why not |
|---|---|
| The operator signs a request | Two exchanges for each of 30,000 participants, and again at each renewal |
| The invitation is itself a small authority | It must stay valid as long as the certificate, so it would not work only once |
| The sealers hold the authority's key | One sealer's disk could then make publishers and operators |
| **The sealers hold a deputy that is good for nodes and sealers only** | Chosen |

A retired sealer still has the deputy's key, so a certificate cannot be what admits a peer. The ledger names each
peer's key, and the transport checks it on every message. That one rule refuses a forged name, a removed node and a
replaced sealer, on open connections too. It costs 33 bytes for each peer in a notice, and renewal cannot change a key.

A node that the receiver has never heard of is let in. Refusing it would hide its signed root from a sealer that
has come back with an old disk, and that root is the only evidence of the loss (R14).

## Replacing a sealer

Raft's own membership changes would have needed R14's boot table, quorums and signature slots to change size. A seat
that keeps its number needs none of it: the newcomer is that sealer with an empty disk, which was already tested. The
price is that the number of sealers is fixed.

The succession must be signed by the old sealers, and must name the first epoch of the new ones.

- Signing first and committing after can leave two signed successions for one position, if a leader dies between.
  A client that follows the loser rejects the registry for ever.
- Committing first, with an epoch some way ahead, only moves the question to what happens if the signatures are late.
- **Chosen:** commit the terms for the very next epoch, and seal nothing until a majority's signatures are committed
  too. Whoever could seal can sign, so this adds no new way to stall.

In the end-to-end test all three sealers are replaced in turn under about 200 writes a second. With 500 ms epochs, the
longest gap between roots was 552, 562 and 1,160 ms in three runs on a busy machine.

Working through a sealer that sleeps through a handover showed a deadlock. It may not read the log until enough
others answer, and it refuses the newcomer, whom only that log names. So a sealer answers a poll with the seats too,
each with a count of its holders, and every process writes newer seats to its folder.

## Mistakes and gaps

- A sealer first exited the moment that it applied its own retirement. The end-to-end tests passed. Seeded handovers
  with one power cut each stalled in 6 of 200 seeds. With three sealers, a retiring leader can be alone in knowing that
  the entry is committed, and the restarted third needs two answers, so the newcomer is never told that it has the
  seat. The old sealer now stays until another confirms its retirement, and all 200 pass. A repeated `join` also needs
  no leader now. If the old machine is dead and a second sealer restarts during the handover, it still takes the
  override, as any two faults among three sealers do.
- `drain` first counted the failure domains that the node's own shards need. An empty node needs none, so it could
  be drained while another drain was counting on it. A unit test showed that.
- A removed node only saw its connections close, and waited for ever. A process that is out of service now asks a
  sealer whether its key is revoked, and stops with the reason.
- A rolling restart cannot wait on `status`: the leader counts a process as up for three epochs after it dies. Hence
  `ready`, which asks the processes themselves.
- `ready` first returned the moment that they were in service. In four of six runs of the manual, 3 to 12 of about
  4,200 writes then ended as `unknown` with `id_too_old`. The machine just restarted had been repaired, so its table of
  request ids began only there, and a second later it led shards of the next machine. R7 allows that, but a planned
  restart should not need it. `ready` now waits four epochs more.

## Pins

An export's pin is a lease that counts epochs and not seconds. No clock is needed, and it cannot run out while the
sealers are down and nobody could renew it. Each holder has its own, so two exports and an operator can pin one
epoch without undoing each other.

## A misled process

A process that a retired sealer has misled records the true seats when it hears of them and exits, and `serve` starts it again.

## What `ready` waits for

- A sealer must keep up, and have checked or fetched every old root and its share of the opening key.
- A node must serve all its shards and pins, get each epoch, and have a disk that takes writes.
- The other machines must be able to [do without any one of them](departures.md).
- A node that lacks an epoch of the window waits until two others are known to have that, or it leaves the window.
- If the last copy of a pin may be on a node that is down, or in a former holder's damaged replica, `ready` fails until that is back, even with an empty disk, or the epoch is unpinned.

## A successor in a folder that is in use

`join --replace` was suspected of passing a guard when its folder already has processes. Both cases were run on three machines of real processes.

- Into the old sealer's own folder, it passes the check of the others as anywhere. It then stops with the name of the folder that is in the way. Roots went on, `ready` failed on that machine and on another, and the repeat finished it.
- Into another sealer's folder, it gives one domain two seats of three, which `--sealer` would refuse. To refuse it here too would leave a seat empty for good once one site or machine of three is lost with none to take its place.

Neither was changed, and the manual now says both.
