package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/hearsay"
)

// This file lets a node that has started serve reads while no sealer sends it a notice (R10). It catches up with
// the notices that its shards' other members have. It sends no pulse, attests and leads nothing, and deletes no shard.

const (
	// A node asks its peers once the sealers' first answer or notice is askInterval late, and then that often.
	askInterval = 500 * time.Millisecond
	// maxAsked is how many peers one request of the read path tries.
	maxAsked = 3
)

// secondhand is the node's talk with its peers about notices.
type secondhand struct {
	record *hearsay.Record

	askAt time.Duration
	// Until deferUntil a sealer is about to send a notice.
	deferUntil time.Duration
	// asked says that the members have had a round in which to answer. A quick one with an old disk must not speak for all.
	asked bool
	// changed says that the record has, since the replicas were told of it.
	changed bool
	epoch   uint64 // the newest that they were told of
	// callers are the nodes that have spoken to this one since it last asked. Its disk may be too old to name any of them.
	callers map[wire.Peer]bool
	// witnesses are the peers that have answered. Jobs and readers ask them too.
	witnesses atomic.Pointer[[]wire.Peer]
	turn      atomic.Uint32
}

// A noticesEntry is the WAL's copy of the newest notices. One that a release cannot read is only passed over.
type noticesEntry []wire.Notice

func (e *noticesEntry) Walk(c *codec.C) { codec.List(c, (*[]wire.Notice)(e)) }

// openHearsay must follow the replay of the WAL.
func (n *Node) openHearsay() {
	h := &n.hearsay
	h.record, h.callers = hearsay.New(n.config.Self, n.reads.RegistryKey()), map[wire.Peer]bool{}
	h.askAt = n.env.Now() + askInterval
	var notices noticesEntry
	if codec.Decode(n.log.TakeNotices(), &notices) == nil {
		for i := range slices.Backward(notices) {
			_, _ = h.record.Add(&notices[i]) // The peers have what fails.
		}
	}
}

// noticesToLog returns the WAL's record of the newest notices, or nil.
func (n *Node) noticesToLog() []byte {
	if told := n.hearsay.record.Tell(wire.Hash{}); told != nil {
		return codec.Append(nil, (*noticesEntry)(&told.Notices))
	}
	return nil
}

// learnHolders takes the other nodes' addresses from the notices.
func (n *Node) learnHolders() {
	var peers []wire.PeerInfo
	for _, notice := range slices.Backward(n.hearsay.record.Notices()) {
		known := map[wire.Peer]bool{n.config.Self: true}
		for _, p := range peers {
			known[p.ID] = true
		}
		for _, p := range notice.Peers {
			if !known[p.ID] && !p.ID.IsSealer() {
				peers = append(peers, p)
			}
		}
	}
	n.env.Learn(peers)
}

func (n *Node) tickHearsay() {
	h, now := &n.hearsay, n.env.Now()
	if n.session.Informed() || now < max(h.askAt, h.deferUntil) {
		return
	}
	if h.askAt = now + askInterval; h.asked {
		n.followHearsay()
	} else {
		n.learnHolders()
	}
	for _, id := range h.record.Witnesses() {
		h.callers[id], h.asked = true, true
	}
	missed := n.recovery.Missing()
	for _, id := range slices.Sorted(maps.Keys(h.callers)) {
		n.env.Send(id, &wire.WantHearsay{Stamp: h.record.Stamp(id), Missed: missed})
	}
	clear(h.callers)
}

// noteCaller follows any message from a node.
func (n *Node) noteCaller(from wire.Peer) {
	if h := &n.hearsay; !n.session.Informed() && !h.record.Answered(from) {
		h.callers[from] = true
	}
}

func (n *Node) onWantHearsay(from wire.Peer, m *wire.WantHearsay) {
	told := n.hearsay.record.Tell(m.Stamp)
	if told == nil {
		return
	}
	for _, number := range m.Missed[:min(len(m.Missed), len(n.shards.All()))] {
		if s := n.shards.Get(number); s != nil {
			told.Proven = append(told.Proven, wire.Proven{Shard: number, Epoch: n.recovery.ProvesFrom(s.Copy)})
		}
	}
	n.env.Send(from, told)
}

func (n *Node) onHearsay(from wire.Peer, m *wire.Hearsay) {
	if n.session.Informed() {
		return
	}
	h := &n.hearsay
	changed, err := h.record.Hear(from, m)
	if err != nil {
		n.env.Log().Debug("a peer's notice is not believed", "peer", from, "error", err)
	}
	if !changed {
		return
	}
	h.changed = true
	n.learnHolders()
	if len(h.record.Unanswered()) == 0 && n.env.Now() >= h.deferUntil {
		n.followHearsay()
	}
}

// followHearsay brings the replicas and the read path to what the peers have confirmed.
func (n *Node) followHearsay() {
	h := &n.hearsay
	n.recovery.SkipMissed(h.record.ProvenElsewhere)
	if !h.changed {
		return
	}
	confirmed := h.record.Confirmed()
	if h.changed = false; confirmed == nil {
		return
	}
	newest := confirmed[len(confirmed)-1]
	if h.epoch == 0 {
		n.env.Log().Warn("no sealer has sent an epoch, so this node serves reads by what its peers have", "epoch", newest.Epoch)
	}
	h.epoch = newest.Epoch
	h.witnesses.Store(new(slices.DeleteFunc(h.record.Witnesses(), func(id wire.Peer) bool { return !h.record.Answered(id) })))
	n.session.Hearsay(newest)
	n.reads.Heard(n.session.Root().Epoch)
	n.recovery.Heard(newest.Epoch, n.session.WindowStart(), newest.Pins)
	for _, notice := range confirmed {
		for i := range notice.Shards {
			s := n.shards.Add(notice.Shards[i].Shard)
			s.List()
			s.SetState(&notice.Shards[i].ShardState, notice.Epoch)
		}
	}
	n.shards.Reorder()
	for _, s := range n.shards.All() {
		if !s.Listed() {
			s.Unlist()
		}
		s.LearnSplits(n.shards.StateOf)
		n.shards.Touch(s)
	}
	n.advanceTouched()
	n.ids.Sealed(confirmed...)
	n.log.AddEpoch()
	n.readers.PublishHearsay(confirmed)
	n.ageShards()
}

// noteBootIs gives the sealers the time for one notice, once they have registered this boot.
func (n *Node) noteBootIs(m *wire.BootIs) {
	if m.Boot == n.boot && n.hearsay.deferUntil == 0 {
		n.expectNotice()
	}
}

// expectNotice follows a sign that the sealers are at work.
func (n *Node) expectNotice() {
	n.hearsay.deferUntil = n.env.Now() + n.config.Settings.EpochInterval + askInterval
}

// defersToHearsay reports whether a sealer's notice is no newer than what the peers have told. The replicas
// cannot go back to it, so the node asks them nothing more until the next has had the time to come.
func (n *Node) defersToHearsay(m *wire.Notice) bool {
	h := &n.hearsay
	if m.Boot != n.boot || n.session.Informed() || m.Epoch > h.epoch || h.epoch == 0 {
		return false
	}
	n.expectNotice()
	return true
}

// askWitness sends the read path's request to a peer, if the node goes by hearsay. It is called off the loop.
func (n *Node) askWitness(request wire.Message) (reply wire.Message, err error) {
	err = wire.Failf(wire.Unavailable, "no peer has answered this node")
	if witnesses := n.hearsay.witnesses.Load(); witnesses != nil {
		first := int(n.hearsay.turn.Add(1))
		for i := 0; i < min(len(*witnesses), maxAsked) && err != nil; i++ {
			reply, err = n.env.Call((*witnesses)[(first+i)%len(*witnesses)], request)
		}
	}
	return reply, err
}
