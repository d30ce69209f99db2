package hearsay

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file lets a node that has started serve reads while no sealer sends it a notice (R10). It catches up with
// the notices that its shards' other members have. It sends no pulse, attests and leads nothing, and deletes no shard.

const (
	// A node asks its peers once the sealers' first answer or notice is askInterval late, and then that often.
	askInterval = 500 * time.Millisecond
	// maxAsked is how many peers one request of the read path tries.
	maxAsked = 3
)

// Recovery says which past epochs the node's replicas have. See recovery.Manager.
type Recovery interface {
	Missing() []uint32
	SkipMissed(provenElsewhere func(s *wire.ShardState, epoch uint64) bool)
	ProvesFrom(c *recovery.Copy) uint64
}

// A Talk is the node's talk with its peers about notices. It belongs to the node's loop, but for AskPeer.
type Talk struct {
	env      machine.Env
	session  *session.Session
	shards   *shards.Table
	recovery Recovery
	act      func(confirmed []*wire.Notice)

	record *Record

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
	// informants are the peers that have answered. Jobs and readers ask them too.
	informants atomic.Pointer[[]wire.Peer]
	next       atomic.Uint32
}

// A noticesEntry is the WAL's copy of the newest notices. One that a release cannot read is only passed over.
type noticesEntry []wire.Notice

func (e *noticesEntry) Walk(c *codec.C) { codec.List(c, (*[]wire.Notice)(e)) }

// Logged returns the notices in some of the WAL's records, and those in the last of them.
func Logged(records [][]byte) (all, last []*wire.Notice) {
	for _, record := range records {
		var notices noticesEntry
		if last = nil; codec.Decode(record, &notices) != nil {
			continue
		}
		for i := range notices {
			last = append(last, &notices[i])
		}
		all = append(all, last...)
	}
	return all, last
}

// NewTalk returns a Talk that starts from the notices in the WAL's last record of them.
// It calls act with what the peers have confirmed, oldest first, whenever that has changed.
func NewTalk(
	env machine.Env, session *session.Session, table *shards.Table, recovery Recovery, record *Record, logged []*wire.Notice, act func([]*wire.Notice),
) *Talk {
	h := &Talk{
		env: env, session: session, shards: table, recovery: recovery, act: act,
		record: record, callers: map[wire.Peer]bool{}, askAt: env.Now() + askInterval,
	}
	for _, notice := range slices.Backward(logged) {
		_, _ = h.record.Add(notice) // The peers have what fails.
	}
	return h
}

// Sealed takes a sealer's notice, to tell the peers of.
func (h *Talk) Sealed(m *wire.Notice) { h.record.Sealed(m) }

// ForLog returns the WAL's record of the newest notices, or nil.
func (h *Talk) ForLog() []byte {
	if told := h.record.Tell(wire.Hash{}); told != nil {
		return codec.Append(nil, (*noticesEntry)(&told.Notices))
	}
	return nil
}

// learnHolders takes the other nodes' addresses from the notices.
func (h *Talk) learnHolders() {
	var peers []wire.PeerInfo
	for _, notice := range slices.Backward(h.record.Notices()) {
		known := map[wire.Peer]bool{h.session.Self(): true}
		for _, p := range peers {
			known[p.ID] = true
		}
		for _, p := range notice.Peers {
			if !known[p.ID] && !p.ID.IsSealer() {
				peers = append(peers, p)
			}
		}
	}
	h.env.Learn(peers)
}

// Tick asks the peers for their notices, when the sealers' is late.
func (h *Talk) Tick() {
	now := h.env.Now()
	if h.session.Informed() || now < max(h.askAt, h.deferUntil) {
		return
	}
	if h.askAt = now + askInterval; h.asked {
		h.follow()
	} else {
		h.learnHolders()
	}
	for _, id := range h.record.Informants() {
		h.callers[id], h.asked = true, true
	}
	missed := h.recovery.Missing()
	for _, id := range slices.Sorted(maps.Keys(h.callers)) {
		h.env.Send(id, &wire.WantHearsay{Stamp: h.record.Stamp(id), Missed: missed})
	}
	clear(h.callers)
}

// NoteCaller follows any message from a node.
func (h *Talk) NoteCaller(from wire.Peer) {
	if !h.session.Informed() && !h.record.Answered(from) {
		h.callers[from] = true
	}
}

// Tell answers a peer that asks for this node's notices.
func (h *Talk) Tell(from wire.Peer, m *wire.WantHearsay) {
	told := h.record.Tell(m.Stamp)
	if told == nil {
		return
	}
	for _, number := range m.Missed[:min(len(m.Missed), len(h.shards.All()))] {
		if s := h.shards.Get(number); s != nil {
			told.Proven = append(told.Proven, wire.Proven{Shard: number, Epoch: h.recovery.ProvesFrom(s.Copy)})
		}
	}
	h.env.Send(from, told)
}

// Hear takes such an answer.
func (h *Talk) Hear(from wire.Peer, m *wire.Hearsay) {
	if h.session.Informed() {
		return
	}
	changed, err := h.record.Hear(from, m)
	if err != nil {
		h.env.Log().Debug("a peer's notice is not believed", "peer", from, "error", err)
	}
	if !changed {
		return
	}
	h.changed = true
	h.learnHolders()
	if len(h.record.Unanswered()) == 0 && h.env.Now() >= h.deferUntil {
		h.follow()
	}
}

// follow brings the replicas and the read path to what the peers have confirmed.
func (h *Talk) follow() {
	h.recovery.SkipMissed(h.record.ProvenElsewhere)
	if !h.changed {
		return
	}
	confirmed := h.record.Confirmed()
	if h.changed = false; confirmed == nil {
		return
	}
	newest := confirmed[len(confirmed)-1]
	if h.epoch == 0 {
		h.env.Log().Warn("no sealer has sent an epoch, so this node serves reads by what its peers have", "epoch", newest.Epoch)
	}
	h.epoch = newest.Epoch
	h.informants.Store(new(slices.DeleteFunc(h.record.Informants(), func(id wire.Peer) bool { return !h.record.Answered(id) })))
	h.act(confirmed)
}

// NoteBootIs gives the sealers the time for one notice, once they have registered this boot.
func (h *Talk) NoteBootIs(m *wire.BootIs) {
	if m.Boot == h.session.Boot() && h.deferUntil == 0 {
		h.expectNotice()
	}
}

// expectNotice follows a sign that the sealers are at work.
func (h *Talk) expectNotice() {
	h.deferUntil = h.env.Now() + h.session.Interval() + askInterval
}

// Defers reports whether a sealer's notice is no newer than what the peers have told. The replicas
// cannot go back to it, so the node asks them nothing more until the next has had the time to come.
func (h *Talk) Defers(m *wire.Notice) bool {
	if m.Boot != h.session.Boot() || h.session.Informed() || m.Epoch > h.epoch || h.epoch == 0 {
		return false
	}
	h.expectNotice()
	return true
}

// AskPeer sends the read path's request to a peer, if the node goes by hearsay. It is called off the loop.
func (h *Talk) AskPeer(request wire.Message) (reply wire.Message, err error) {
	err = wire.Failf(wire.Unavailable, "no peer has answered this node")
	if informants := h.informants.Load(); informants != nil {
		first := int(h.next.Add(1))
		for i := 0; i < min(len(*informants), maxAsked) && err != nil; i++ {
			reply, err = h.env.Call((*informants)[(first+i)%len(*informants)], request)
		}
	}
	return reply, err
}
