// Package reshape is a primary's part in the splits and merges that the sealers have reserved. It chooses where a shard
// splits, fetches the records that one absorbs, and closes the batch that does either, after an epoch's last writes.
//
// [Plans] belongs to the node's loop.
package reshape

import (
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Config describes Plans.
type Config struct {
	Env     machine.Env
	Session *session.Session
	Shards  *shards.Table
	Store   *store.Store
	Keys    *setup.Folder
	// HasRoom reports whether every holder of s has set the disk aside for an upper half of that size.
	HasRoom func(s *shards.Shard, halfBytes int64) bool
	// Answer is how this node would answer a request for a shard's records. It is called in a job.
	Answer func(from wire.Peer, request wire.Message) (wire.Message, error)
}

// Plans has the progress of each shard's split or merge.
type Plans struct {
	env     machine.Env
	session *session.Session
	shards  *shards.Table
	store   *store.Store
	keys    *setup.Folder
	hasRoom func(*shards.Shard, int64) bool
	answer  func(wire.Peer, wire.Message) (wire.Message, error)
}

type plan struct {
	focus focus
	split splitPlan
	merge mergePlan
}

var planOf = shards.NewLocal[plan]()

// New returns Plans that have nothing under way.
func New(c Config) *Plans {
	return &Plans{env: c.Env, session: c.Session, shards: c.Shards, store: c.Store, keys: c.Keys, hasRoom: c.HasRoom, answer: c.Answer}
}

// Prepare takes s a step toward its split or merge, as an epoch enters a phase. It reports whether the shard
// is now to close its last writes. A split or a merge ends its generation, so it comes after those.
func (p *Plans) Prepare(s *shards.Shard, phase pace.Phase) (closing bool) {
	if !s.Leads() || s.State().SplitTo == 0 && s.State().Absorbs == nil {
		return false
	}
	switch splits := s.State().SplitTo != 0; {
	case phase == pace.Closing:
		planOf(s).split.due, planOf(s).merge.due = splits, readyToMerge(s)
	case !splits:
		p.fetchNeighbour(s)
	case phase == pace.Midway || planOf(s).split.at == nil:
		p.chooseSplit(s)
	}
	return phase == pace.Closing
}

// Ready reports whether s needs only the end of an epoch to split or merge.
func (p *Plans) Ready(s *shards.Shard) bool {
	return readyToMerge(s) || s.State().SplitTo != 0 && p.readyToSplit(s)
}

func (p *Plans) readyToSplit(s *shards.Shard) bool {
	split := &planOf(s).split
	return split.at != nil && p.hasRoom(s, split.halfBytes)
}

func readyToMerge(s *shards.Shard) bool {
	return planOf(s).merge.checked != nil && s.Lack == wire.NoReason
}

// Imminent reports whether s is to split or merge as soon as it has closed its last writes. No dated batch can be among those (H7).
func (p *Plans) Imminent(s *shards.Shard) bool {
	plan := planOf(s)
	return plan.split.due && p.readyToSplit(s) || plan.merge.due && readyToMerge(s)
}

// Close closes the batch that splits or merges s, if that is due and can be done, and passes it to send.
func (p *Plans) Close(s *shards.Shard, send func(*shards.Shard, *replica.Batch)) {
	plan := planOf(s)
	if plan.split.due && p.readyToSplit(s) {
		send(s, s.CloseSplit(plan.split.at))
	}
	if plan.merge.due && readyToMerge(s) {
		send(s, s.CloseMerge(plan.merge.checked))
	}
}

// Sample notes where the requests go of a batch that follows v, if they are many or the shard is about to split.
func (p *Plans) Sample(s *shards.Shard, v *store.Version, batch *replica.Batch) {
	if batch.Requests() >= focusKeys || s.State().SplitTo != 0 {
		planOf(s).focus = focusOf(v, batch)
	}
}

// EndEpoch reports whether most writes to s go to one page. It forgets where they go if the epoch had few.
func (p *Plans) EndEpoch(s *shards.Shard, writes uint64) (narrow bool) {
	f := &planOf(s).focus
	if narrow = f.narrow; writes < focusKeys {
		*f = focus{}
	}
	return narrow
}

// Split follows a sealed split of s. Appends go on in the upper half.
func (p *Plans) Split(s, half *shards.Shard) { planOf(half).focus = planOf(s).focus }

// NewGeneration drops what was prepared for the last one.
func (p *Plans) NewGeneration(s *shards.Shard) {
	plan := planOf(s)
	plan.split.at, plan.split.due = nil, false
	plan.merge.checked, plan.merge.due = nil, false
}
