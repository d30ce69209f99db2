package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

// sources lists the nodes to repair a shard from, best first: those known to
// hold it, and among them backups before the primary, which is busier.
func (n *Node) sources(s *shard) (sources []source) {
	state := s.State()
	var best, primary, rest []wire.Peer
	for _, id := range slices.Concat(state.Followers(), state.Leaving) {
		switch p := n.peers.byID[id]; {
		case id == n.config.Self || p != nil && n.silent(p):
		// A new mirror has had no pulse yet, and takes the members to be well.
		case !n.able(id, s.Shard()) && (p == nil || p.pulse.Boot != 0 || !slices.Contains(state.Members, id)):
			rest = append(rest, id)
		case id == state.Primary:
			primary = append(primary, id)
		default:
			best = append(best, id)
		}
	}
	// Nodes that copy one shard at the same time, as new mirrors do, share its holders.
	first := n.config.Self.Number() % max(1, len(best))
	for _, id := range slices.Concat(best[first:], best[:first], primary, rest) {
		sources = append(sources, source{id, n.peers.byID[id]})
	}
	return sources
}

// A source is a node to repair from. It has no peer if it only keeps old epochs.
type source struct {
	id   wire.Peer
	peer *peer
}

// supply returns where a replica that has nothing of its shard gets whole pages,
// and nil for any other.
func (n *Node) supply(a *attempt, source wire.Peer) repair.Supply {
	switch mirrors := a.state.Mirrors; {
	case !a.empty:
		return nil
	case len(mirrors) > 1 && slices.Contains(mirrors, n.config.Self):
		// Every mirror waits for the slowest holder, and the primary has the writes to take.
		holders := slices.Clone(a.state.Members)
		if i := slices.Index(holders, a.state.Primary); i >= 0 {
			holders = append(slices.Delete(holders, i, i+1), a.state.Primary)
		}
		return n.relay.Supply(n.config.Self, holders, mirrors)
	}
	return n.relay.Supply(n.config.Self, []wire.Peer{source}, nil)
}

// mirrors reports whether the node is a mirror of s.
func (n *Node) mirrors(s *shard) bool { return slices.Contains(s.State().Mirrors, n.config.Self) }

// startMirrors has new mirrors copy their shards at once, and so all the same cut.
func (n *Node) startMirrors() {
	for _, s := range n.ordered {
		if s.listed && n.mirrors(s) {
			if s.start == nil && s.life != serving {
				s.start = newStages(n.env.Now)
			}
			n.reviewRecovery(s)
		}
	}
}

// repair brings a shard to the cut in a notice of this boot (R11), from
// whichever peer has it. Peers are not trusted: their pages must give the
// sealed commitment.
func (n *Node) repair(a *attempt) error {
	state := &a.state
	target := repair.Target{
		Shard: state.Shard, Lo: state.Lo, Hi: state.Hi, Seq: state.Cut.Seq, Epoch: state.CutEpoch,
		Meta:    codec.Append(nil, &replica.Meta{Position: state.Cut, Epoch: state.CutEpoch, IDsFrom: state.CutEpoch}),
		Reached: a.stages.end,
	}
	check := func(values commitment.Vector) error {
		if err := n.fetchKey(a); err != nil {
			return err
		}
		data, err := dataOf(a.slice, values)
		if err == nil && data != state.Data {
			err = replica.ErrDiverged
		}
		return err
	}
	run := func(call repair.Call) error {
		version, err := repair.Run(n.store, target, check, call)
		if err == nil {
			a.base = newBase(state.Cut, version, state.Data, a.slice)
			a.ids = replica.NoIDs(state.CutEpoch)
		}
		return err
	}
	errs := errors.New("no peer supplied the sealed cut")
	for _, source := range a.sources {
		if source.peer != nil && source.peer.gone.Load() {
			continue
		}
		target.Supply = n.supply(a, source.id)
		err := run(func(m wire.Message) (wire.Message, error) { return n.env.Call(source.id, m) })
		if err == nil || errors.Is(err, errNoKey) {
			return err
		}
		errs = fmt.Errorf("%w; %v: %w", errs, source.id, err)
	}
	if target.Supply = nil; n.config.LastResort != nil && n.config.LastResort(state.Shard, run) {
		return nil
	}
	return errs
}

// Answer implements machine.Machine. A node answers other nodes' repairs.
func (n *Node) Answer(from wire.Peer, request wire.Message) (wire.Message, error) {
	r, ok := request.(*wire.RepairRequest)
	if !ok {
		return nil, wire.Failf(wire.Invalid, "a node does not answer a %T", request)
	}
	if r.From != 0 {
		return n.relay.Fetch(*r)()
	}
	n.heat.copier.Store(uint32(from))
	reply, err := repair.Serve(n.store, r)
	if errors.Is(err, store.ErrDamaged) {
		n.reportDamage(r.Shard, err)
	}
	return reply, err
}
