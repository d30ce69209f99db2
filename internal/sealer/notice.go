package sealer

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lineage"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file turns a sealed epoch into top openings and notices. The openings are
// computed while the signatures travel.

// openStretch is how many neighbouring shard numbers one core opens at a time.
const openStretch = 256

// A view is one epoch as lookups and notices see it. It does not change.
type view struct {
	shards []*ledger.Shard // by number
	top    *commitment.Top
	// openings are those that the nodes were expected to need, by shard number.
	openings []commitment.Opening
	// byStart has the absorbed shards too.
	byStart func() []*ledger.Shard
}

// byKey returns the shards that are in the root, in order.
func (v *view) byKey() []*ledger.Shard {
	return slices.DeleteFunc(slices.Clone(v.byStart()), (*ledger.Shard).Absorbed)
}

// newView derives the view of shards from any other.
func newView(env machine.Env, from *view, shards []*ledger.Shard) *view {
	changes := make([]commitment.TopChange, 0, len(shards))
	for i, shard := range shards {
		var old *ledger.Shard
		if from.shards != nil {
			old = from.shards[i]
		}
		switch {
		case shard == old:
		case !shard.InRoot():
			changes = append(changes, commitment.TopChange{Shard: uint32(i), Unused: true})
		case !old.InRoot() || old.Data != shard.Data || !bytes.Equal(old.Lo, shard.Lo) || !bytes.Equal(old.Hi, shard.Hi):
			changes = append(changes, topChange(shard))
		}
	}
	return &view{shards: shards, top: from.top.UpdateOn(env.Parallel, changes), byStart: sync.OnceValue(func() []*ledger.Shard {
		used := slices.DeleteFunc(slices.Clone(shards), func(s *ledger.Shard) bool { return s == nil })
		slices.SortFunc(used, func(a, b *ledger.Shard) int { return bytes.Compare(a.Lo, b.Lo) })
		return used
	})}
}

func topChange(s *ledger.Shard) commitment.TopChange {
	// The tag, which comes first among the terms, has no part in the sums.
	terms := append(make([]commitment.Point, 1, 1+len(s.Top)), s.Top...)
	return commitment.TopChange{Shard: s.Shard, Lo: s.Lo, Hi: s.Hi, Report: commitment.Report{Data: s.Data, Terms: terms}}
}

// open returns the openings of v by shard number, with at least those of wanted.
func (v *view) open(env machine.Env, wanted []uint32) []commitment.Opening {
	stretches := make([][]uint32, len(v.shards)/openStretch+1)
	seen, missing := make([]bool, len(v.shards)), false
	for _, shard := range wanted {
		if !seen[shard] && (v.openings == nil || v.openings[shard].A == nil) {
			seen[shard], missing = true, true
			stretches[shard/openStretch] = append(stretches[shard/openStretch], shard)
		}
	}
	if !missing {
		return v.openings
	}
	openings := make([]commitment.Opening, len(v.shards))
	copy(openings, v.openings)
	stretches = slices.DeleteFunc(stretches, func(s []uint32) bool { return s == nil })
	env.Parallel(len(stretches), func(i int) {
		for j, opening := range v.top.Open(stretches[i]) {
			openings[stretches[i][j]] = opening
		}
	})
	return openings
}

func sealedShard(s *ledger.Shard, o commitment.Opening) wire.SealedShard {
	return wire.SealedShard{ShardState: s.ShardState, TopA: o.A, TopB: o.B}
}

// An epoch is a sealed state with its view, and with its signed root once shown.
type epoch struct {
	state *ledger.State
	*view
	signedRoot []byte
	statement  signing.Statement
	interim    bool
	lineages   func() map[uint32]wire.Lineage // set once it is shown
}

type notices struct {
	sealed       *ledger.State // the newest that the log has committed
	interim      bool          // its seal was not a regular one
	built, shown *epoch
	due          []*nodeSession

	building, notifying bool
}

// emptyView returns the view of a registry without shards.
func (s *Sealer) emptyView() *view {
	return &view{top: commitment.NewTop(s.amendments.Key().Params(), s.Deeds)}
}

// build computes the view of the newest epoch. A sealer that is behind skips
// epochs, as notices may.
func (s *Sealer) build() {
	if s.building || s.sealed == nil || s.built != nil && s.built.state == s.sealed {
		return
	}
	s.dropSilentGuests()
	next, previous := &epoch{state: s.sealed, interim: s.interim}, s.built
	var wanted []uint32
	for _, g := range s.sessionList {
		if n := next.state.Node(g.node); n != nil {
			wanted = append(wanted, n.Holds...)
		}
	}
	s.building = true
	s.env.Go(machine.Urgent, func() {
		if previous == nil {
			previous = &epoch{view: s.emptyView()}
		}
		next.view = newView(s.env, previous.view, next.state.Shards)
		next.openings = next.open(s.env, wanted)
	}, func() {
		// The ledger moves the root by deltas, and the view adds it up afresh.
		if next.top.Root() != next.state.Sum {
			s.env.Fail(fmt.Errorf("epoch %d: the shards do not add up to the root; are the deed keys this registry's?", next.state.Epoch))
			return
		}
		s.building, s.built = false, next
		s.show()
	})
}

// show makes the built epoch public once a majority has signed it.
func (s *Sealer) show() {
	if !s.current || s.built == nil || s.built.signedRoot != nil || s.shown == nil && s.built.state != s.sealed {
		return
	}
	statement, whole := s.signing.Statement(s.built.state.Epoch)
	if !whole {
		return
	}
	s.shown = &epoch{state: s.built.state, view: s.built.view, signedRoot: s.signing.SignedRoot(s.built.state.Epoch), statement: statement, interim: s.built.interim}
	s.shown.lineages = lineage.Lazily(s.built.state)
	s.built = s.shown
	s.remember(s.shown)
	s.publish()
	for _, g := range s.sessionList {
		s.markDue(g)
	}
}

// markDue queues a Notice for g if it lacks the shown epoch and may have it.
func (s *Sealer) markDue(g *nodeSession) {
	if !g.due && s.owes(g) {
		g.due, s.due = true, append(s.due, g)
	}
}

// owes applies R11: a boot hears only of epochs sealed after it was registered.
func (s *Sealer) owes(g *nodeSession) bool {
	if s.shown == nil || g.boot == 0 || g.next > s.shown.state.Epoch {
		return false
	}
	n := s.shown.state.Node(g.node)
	return n != nil && n.Boot == g.boot && n.BootEpoch < s.shown.state.Epoch
}

// notify sends the shown epoch to the nodes that are due, unless another sealer would do that better.
func (s *Sealer) notify() {
	if s.notifying || len(s.due) == 0 || s.presence.Trails(s.log.Leader(), s.interval(), s.env.Now()) {
		return
	}
	e := s.shown
	var nodes []*ledger.Node
	var revocations []uint64
	for _, g := range s.due {
		if g.due = false; s.owes(g) && !s.sendsRevoked(g, e.state.Revoked) {
			g.next, g.notified = e.state.Epoch+1, s.env.Now()
			nodes = append(nodes, e.state.Node(g.node))
			revocations = append(revocations, min(g.revocations, uint64(len(e.state.Revoked))))
		}
	}
	s.due, s.notifying = nil, true
	out, origin := make([]*wire.Notice, len(nodes)), s.amendments.Key().Origin()
	s.env.Go(machine.Urgent, func() {
		var wanted []uint32
		for _, n := range nodes {
			wanted = append(wanted, n.Holds...)
		}
		openings := e.open(s.env, wanted)
		s.env.Parallel(len(nodes), func(i int) {
			out[i] = s.notice(e, nodes[i], openings)
			out[i].RevokedFrom, out[i].Revoked = revocations[i], e.state.Revoked[revocations[i]:]
		})
		groups := slices.Collect(slices.Chunk(out, wire.NoticesPerSignature))
		s.env.Parallel(len(groups), func(i int) { wire.SignNotices(origin, s.Signer, groups[i]) })
	}, func() {
		s.notifying = false
		now, guessed := s.clock.Estimate()
		uptime, age := s.env.Uptime(), now.Sub(time.UnixMilli(e.state.UnixMilli))
		for i, n := range nodes {
			out[i].Seats = s.amendments.SeatsSignature(e.state)
			out[i].Age, out[i].JudgedLag, out[i].Standby = age, s.ledger.EpochsIn(s.Settings.JudgedLag()), s.wantsStandbys(len(e.state.Nodes))
			if g := s.sessions[n.ID]; g != nil && g.boot == n.Boot && !guessed {
				out[i].SentAfter = uptime + g.uptimeLead
			}
			s.env.Send(n.ID, out[i])
			s.assignSince(e.state, n)
		}
	})
}

func (s *Sealer) notice(e *epoch, n *ledger.Node, openings []commitment.Opening) *wire.Notice {
	notice := &wire.Notice{
		Boot: n.Boot, Epoch: e.state.Epoch, SignedRoot: e.signedRoot, Interim: e.interim, Pins: e.state.Pins, MapVersion: e.state.MapVersion,
		Shards: make([]wire.SealedShard, len(n.Holds)),
	}
	notice.Interims = e.state.Interims.From(e.state.Interims.Back(e.state.Epoch, s.Settings.NoticedSeals()))
	notice.WindowInterims = e.state.Epoch - min(e.state.Epoch, e.state.WindowEpochs) - e.state.WindowStart()
	notice.Archives, notice.Histories = len(e.state.Archives) > 0, e.state.Histories
	lineages := e.lineages()
	peers := []wire.Peer{n.ID} // A node hears of its own address too, in case that has changed.
	for i, shard := range n.Holds {
		notice.Shards[i] = sealedShard(e.shards[shard], openings[shard])
		notice.Lineage = append(notice.Lineage, lineages[shard]...)
		peers = e.shards[shard].AppendHolders(peers)
		if neighbour := e.shards[shard].Absorbs; neighbour != nil {
			peers = append(peers, neighbour.Members...)
		}
	}
	e.statement.AddTo(notice)
	for _, u := range e.state.Unsigned {
		notice.Unsigned = append(notice.Unsigned, u.Allowance)
	}
	slices.Sort(peers)
	peers = slices.Compact(peers)
	notice.Peers = make([]wire.PeerInfo, 0, len(peers)+len(e.state.Sealers))
	for _, p := range peers {
		notice.Peers = append(notice.Peers, e.state.Node(p).PeerInfo)
	}
	notice.Peers = append(notice.Peers, e.state.Sealers...)
	return notice
}

// assignSince repeats the grants made since a seal, because a node ignores an
// Assignment that comes before that seal's Notice.
func (s *Sealer) assignSince(sealed *ledger.State, n *ledger.Node) {
	if s.ledger.Epoch != sealed.Epoch || s.ledger.MapVersion == sealed.MapVersion {
		return
	}
	var granted []uint32
	for _, shard := range s.ledger.Node(n.ID).Holds {
		if s.ledger.Shards[shard] != sealed.Shards[shard] {
			granted = append(granted, shard)
		}
	}
	s.sendAssignment(n.ID, granted)
}

// sendsRevoked reports whether a node lacks too many revocations for a notice, and then sends it the next piece.
func (s *Sealer) sendsRevoked(g *nodeSession, all []wire.Revocation) bool {
	if g.revocations > uint64(len(all)) || !ledger.InPieces(len(all)-int(g.revocations)) {
		return false
	}
	if end := g.revocations + wire.RevokedPerMessage; end != g.revokedSent || s.env.Now()-g.notified > resendAfter {
		g.revokedSent, g.notified = end, s.env.Now()
		s.env.Send(g.node, wire.RevokedPiece(all, g.revocations))
	}
	return true
}
