// Package lookups answers questions about sealed epochs, the shard map and the cluster's health. It runs off the
// sealer's loop, from a Present that the loop has published, and keeps the caches of past epochs.
package lookups

import (
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sealer/steps"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A Present is what the loop knew at one moment. It is replaced and never changed.
type Present struct {
	State  *ledger.State // with the newest grants; nil until the sealer is current
	Shown  *view.Epoch   // nil until a majority has signed one
	Leader wire.Peer
	// Informed is set on a leader that has had time to hear every node.
	Informed bool
	// Heard has the other sealers that are not silent, and Idle those that say nothing or lag, if Informed.
	Heard, Idle []wire.Peer
}

// Config is what a Service reads. All of it is safe for use from anywhere.
type Config struct {
	Self        wire.Peer
	Scaling     wire.Scaling
	Signer      signing.Signer
	Roots       *chronicle.Roots
	Tables      *chronicle.Tables
	Health      *health.Tracker
	Revocations *pki.Revocations
	// CacheEpochs returns for how many past epochs of such shards there is room, up to MaxCached.
	CacheEpochs func([]*ledger.Shard) int
	// Memory is charged for those epochs, at EpochBytes each, and for the sketches. They give way to its limit.
	Memory     *memory.Claim
	EpochBytes func([]*ledger.Shard) int64
}

// A Service may be used from anywhere.
type Service struct {
	env     machine.Env
	config  Config
	history history

	mapsMu sync.Mutex
	maps   map[uint64]wire.Message // of mapsOf, by the version asked from
	mapsOf uint64

	sampleMu sync.Mutex
	sample   []wire.ShardStatus // of sampleOf
	sampleOf *Present
}

// New returns a Service with empty caches.
func New(env machine.Env, config Config) *Service {
	return &Service{env: env, config: config, history: history{tail: rootlog.NewTail(MaxCached), memory: config.Memory}}
}

// Answer serves a request, once an epoch is shown. An error that is chronicle.ErrMissing means that another sealer may know.
func (s *Service) Answer(p *Present, from wire.Peer, request wire.Message) (wire.Message, error) {
	switch r := request.(type) {
	case *wire.EpochRequest:
		return s.answerEpoch(p, r)
	case *wire.RootRequest:
		return s.answerRoot(p, r)
	case *wire.CutsRequest:
		return s.answerCuts(p, r)
	case *wire.ArchivesRequest:
		return p.State.Directory(), nil
	case *wire.TileRequest:
		return s.answerTile(p, r)
	case *wire.StepsBackRequest:
		return steps.Answer(s.env, s.config.Signer, p.Shown.State, p.Heard, r)
	case *wire.StatementRequest:
		return p.Shown.Statement.Answer(r, p.Shown.ByKey)
	case *wire.ScarceRequest:
		if p.Informed {
			return s.config.Health.Scarce(p.State, r.Node), nil
		}
		return s.askLeader(p, from, r)
	case *wire.MapRequest:
		if r.IsPartial() {
			return answerPartOfMap(p, r)
		}
		return s.answerMap(p.State, r.Since), nil
	}
	if !from.IsSealer() {
		return nil, wire.Failf(wire.Denied, "a node may not send a %T to a sealer", request)
	}
	return s.answerSealer(p, request)
}

func (p *Present) tooNew(epoch uint64) error {
	if epoch <= p.Shown.State.Epoch {
		return nil
	}
	return wire.Failf(wire.TooNew, "epoch %d is not sealed; the newest is %d", epoch, p.Shown.State.Epoch)
}

func (p *Present) unprovable(epoch uint64) error {
	if err := p.tooNew(epoch); err != nil || p.Shown.State.Provable(epoch) || p.State.Provable(epoch) {
		return err
	}
	return wire.Failf(wire.TooOld, "epoch %d has left the proof window", epoch)
}

func (s *Service) provableEpoch(p *Present, epoch uint64) (*pastEpoch, error) {
	if err := p.unprovable(epoch); err != nil {
		return nil, err
	}
	return s.recall(p, epoch)
}

func (s *Service) answerEpoch(p *Present, r *wire.EpochRequest) (wire.Message, error) {
	if err := p.unprovable(r.Epoch); err != nil {
		return nil, err
	} else if !r.All {
		return s.answerSome(p, r)
	}
	e, err := s.recall(p, r.Epoch)
	if err != nil {
		return nil, err
	}
	reply := &wire.EpochReply{SignedRoot: e.signedRoot}
	for _, shard := range e.ByKey() {
		reply.Shards = append(reply.Shards, wire.SealedShard{ShardState: shard.ShardState})
	}
	return reply, nil
}

func (s *Service) answerRoot(p *Present, r *wire.RootRequest) (wire.Message, error) {
	reply := &wire.RootReply{SignedRoot: p.Shown.SignedRoot}
	var err error
	if r.Epoch != wire.NoEpoch && r.Epoch != p.Shown.State.Epoch {
		if err = p.tooNew(r.Epoch); err == nil {
			reply.SignedRoot, err = s.signedRootOf(r.Epoch)
		}
	}
	if err != nil || r.OldSize == 0 {
		return reply, err
	}
	if r.OldSize > r.NewSize {
		return nil, wire.Failf(wire.Invalid, "no log shrinks from %d to %d epochs", r.OldSize, r.NewSize)
	}
	if err := p.tooNew(r.NewSize - 1); err != nil {
		return nil, err
	}
	reply.Consistency, err = rootlog.ProveConsistency(r.OldSize, r.NewSize, eitherHashes{s.history.tail, s.config.Roots})
	return reply, err
}

func (s *Service) answerCuts(p *Present, r *wire.CutsRequest) (wire.Message, error) {
	e, err := s.provableEpoch(p, r.Epoch)
	if err != nil {
		return nil, err
	}
	var numbers []uint32
	for _, shard := range e.ByKey() {
		if r.Keys.Overlaps(shard.Lo, shard.Hi) {
			numbers = append(numbers, shard.Shard)
		}
	}
	reply, ascending := &wire.Cuts{SignedRoot: e.signedRoot}, slices.Sorted(slices.Values(numbers))
	openings := e.Top.Open(ascending)
	for _, number := range numbers {
		i, _ := slices.BinarySearch(ascending, number)
		reply.Shards = append(reply.Shards, view.SealedShard(e.Shards[number], openings[i]))
	}
	nameLaterHolders(p.State, reply.Shards)
	var holders []wire.Peer
	for i := range reply.Shards {
		holders = append(holders, holdersOf(&reply.Shards[i])...)
	}
	slices.Sort(holders)
	for _, holder := range slices.Compact(holders) {
		if info, ok := p.State.Peer(holder); ok {
			reply.Peers = append(reply.Peers, info)
		}
	}
	return reply, nil
}
