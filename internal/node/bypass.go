package node

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file notices a primary that orders appeals, and drops the same publishers' other writes (R21). Nobody
// can tell that from a publisher who appeals without cause, or cannot reach the primary. So it is no proof of
// censorship, and costs the primary only this shard, if the sealers' rule allows. Another member is the cure for each.

const (
	// An appeal stands for the time since the last, up to maxBypassStep, so a burst counts as one.
	maxBypassStep = 20 * time.Second
	// A backup complains once those times come to bypassLimit. One part in bypassDecay of all time is taken off.
	bypassLimit = time.Minute
	bypassDecay = 16
)

// A bypass is for how long writes have had to reach one primary of a shard through this backup.
// It outlasts a generation, since a primary can bring about a new one.
type bypass struct {
	primary wire.Peer
	sum, at time.Duration
	// publisher is the certificate of the last appeal, and served says that a batch without its appeals has since had its writes.
	publisher []byte
	served    bool
	// keys are those of the last appeal, if it was no plain write. takers counts the transactions that have since had one, of which lastTaker is the last.
	keys      []string
	takers    int
	lastTaker wire.RequestID
	// offers has the parts of the batches since offersAt, and those of the maxBypassStep before. It is kept only while appeals count.
	offers   [2]map[wire.RequestID]bool
	offersAt time.Duration
}

func (b *bypass) noteOffers(parts []wire.Txn, now time.Duration) {
	if b.left(now) == 0 {
		clear(b.offers[:])
		return
	}
	if b.offers[0] == nil || now-b.offersAt > maxBypassStep {
		b.offers[0], b.offers[1], b.offersAt = map[wire.RequestID]bool{}, b.offers[0], now
	}
	for i := range parts {
		b.offers[0][parts[i].ID] = true
	}
}

// wasOffered reports whether the primary has lately offered a part, which then waits only for another shard.
func (b *bypass) wasOffered(id wire.RequestID) bool { return b.offers[0][id] || b.offers[1][id] }

// noteTakers looks for a transaction that has one of the keys.
func (b *bypass) noteTakers(parts []wire.Txn) {
	shared := func(op wire.Op) bool { return slices.Contains(b.keys, string(op.Key)) }
	if i := slices.IndexFunc(parts, func(p wire.Txn) bool { return slices.ContainsFunc(p.Own(), shared) }); i >= 0 && parts[i].ID != b.lastTaker {
		b.takers, b.lastTaker = b.takers+1, parts[i].ID
	}
}

func (b *bypass) left(now time.Duration) time.Duration { return max(0, b.sum-(now-b.at)/bypassDecay) }

// noteService looks at a batch of s that has just been computed.
func (n *Node) noteService(s *shard, batch *replica.Batch) {
	b := &s.bypass
	b.noteOffers(batch.Body.Parts(), n.env.Now())
	if len(b.keys) > 0 && n.env.Now()-b.at < maxBypassStep {
		b.noteTakers(batch.Body.Parts())
	}
	if b.publisher == nil || b.served ||
		!slices.ContainsFunc(batch.Evidence.Signers, func(by *wire.Signer) bool { return bytes.Equal(by.Certificate, b.publisher) }) {
		return
	}
	b.served = !slices.ContainsFunc(n.appeals.held, func(a *appeal) bool {
		return a.shard == s && (slices.ContainsFunc(batch.Body.Writes(), func(w wire.Write) bool { return w.ID == a.part.ID }) ||
			slices.ContainsFunc(batch.Body.Parts(), func(p wire.Txn) bool { return p.ID == a.part.ID }))
	})
}

// noteBypass counts an appeal that has ended, if this node passed it on and it was decided. One that
// gave the primary little time does not count while its publisher's other writes are sealed.
func (n *Node) noteBypass(s *shard, a *appeal, result wire.Result) {
	if result.Epoch == 0 || a.needless || a.shard != s || a.firstEpoch == 0 || a.generation != s.State().Generation {
		return
	}
	b, now := &s.bypass, n.env.Now()
	if b.primary != s.State().Primary {
		*b = bypass{primary: s.State().Primary, at: now}
	}
	// A key takes one transaction an epoch. Where it takes half as many, its writers wait under any primary.
	step := max(0, min(now-b.at, maxBypassStep)-2*time.Duration(b.takers)*n.config.Settings.EpochInterval)
	if b.keys, b.takers = nil, 0; a.offered {
		for _, op := range a.part.Own() {
			b.keys = append(b.keys, string(op.Key))
		}
	}
	if b.served && a.firstEpoch < a.part.ID.Epoch+n.config.Settings.JudgedLag() {
		step = 0
	}
	b.publisher, b.served = bytes.Clone(a.part.Proof.Group.Signer.Certificate), false
	// The cap ends the complaint soon after the last appeal.
	b.sum, b.at = min(b.left(now)+step, bypassLimit+maxBypassStep/bypassDecay), now
}

// bypassed reports whether that has gone on for too long.
func (n *Node) bypassed(s *shard) bool {
	return s.bypass.primary == s.State().Primary && s.bypass.left(n.env.Now()) >= bypassLimit
}
