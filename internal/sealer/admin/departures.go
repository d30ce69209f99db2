package admin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/keyshare"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/leave"
)

// This file gathers the facts for ready and drain. An objection is a failure with the code Waiting.

const (
	// surveyLife lets all the machines that start together share one survey.
	surveyLife = 250 * time.Millisecond
	// A shard counts as whole for lapseEpochs after a survey has found it so. In a large
	// and busy registry, some backup is a batch behind at every seal.
	lapseEpochs = 2
)

// A survey is the last look at the whole registry.
type survey struct {
	mu        sync.Mutex
	at        time.Time
	facts     *leave.Facts
	nextMayGo func(asker wire.Peer) error // by facts
	// oldest is the epoch of the oldest report that facts rest on.
	oldest uint64
	// wholeAt has the last epoch in which all of a shard's members were found healthy.
	wholeAt map[uint32]uint64
}

func (d *Desk) facts() *leave.Facts {
	return &leave.Facts{State: d.Sealer.State(), SilentKeepers: d.Sealer.SilentKeepers()}
}

func objection(epoch uint64, err error) (wire.Message, error) {
	if err != nil {
		return nil, wire.Failf(wire.Waiting, "%v", err)
	}
	return &wire.Done{Epoch: epoch}, nil
}

// drained answers an operator who asks whether a node has no duty left.
func (d *Desk) drained(node wire.Peer) (wire.Message, error) {
	facts := d.facts()
	return objection(facts.State.Epoch, facts.MayGo(leave.Drained, node))
}

// nextMayGo answers a process that asks whether any other failure domain can be stopped.
func (d *Desk) nextMayGo(ctx context.Context, asker wire.Peer) (wire.Message, error) {
	s := &d.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if time.Since(s.at) > surveyLife {
		status, err := wire.As[*wire.Status](d.Sealer.Ask(d.Sealer.Leader(), &wire.StatusRequest{}))
		if err != nil {
			return nil, wire.Failf(wire.Unavailable, "%v", err)
		}
		facts := d.facts()
		var seats []wire.Peer
		for i, p := range facts.State.Sealers {
			seats, facts.Custodians = append(seats, p.ID), append(facts.Custodians, keyshare.Custodians(facts.State.Sealers, uint32(i)))
		}
		facts.Status = status
		var asking sync.WaitGroup
		asking.Go(func() { facts.Archives = d.askArchives(ctx, facts.State.Directory()) })
		facts.Sealers, _ = askEach[*wire.Readiness](ctx, d, seats, &wire.ReadinessRequest{})
		asking.Wait()
		s.take(facts)
	}
	return objection(s.oldest, s.nextMayGo(asker))
}

// askArchives returns what those that are up may still copy. It matters only beside damage or a partial epoch.
func (d *Desk) askArchives(ctx context.Context, all *wire.Archives) map[wire.Peer]*wire.Readiness {
	if !slices.ContainsFunc(all.All, func(a wire.ArchiveInfo) bool { return a.DamagedVolumes > 0 || len(a.Partial) > 0 }) {
		return nil
	}
	var up []wire.Peer
	for i := range all.All {
		if a := &all.All[i]; all.Up(a) {
			up = append(up, a.ID)
		}
	}
	replies, _ := askEach[*wire.Readiness](ctx, d, up, &wire.ReadinessRequest{})
	return replies
}

func (s *survey) take(f *leave.Facts) {
	if s.wholeAt == nil {
		s.wholeAt = map[uint32]uint64{}
	}
	oldest := f.Status.Epoch
	for i := range f.Status.Shards {
		shard := &f.Status.Shards[i]
		if at, seen := s.wholeAt[shard.Shard]; len(shard.Unhealthy) == 0 {
			s.wholeAt[shard.Shard] = f.Status.Epoch
		} else if seen && at+lapseEpochs >= f.Status.Epoch && len(shard.Unhealthy) == 1 && !slices.Contains(f.Status.Down, shard.Unhealthy[0]) {
			shard.Unhealthy, oldest = nil, min(oldest, at)
		}
	}
	oldest -= min(oldest, health.FreshEpochs)
	archives := f.State.Directory()
	for i := range archives.All {
		if a := &archives.All[i]; archives.Up(a) {
			oldest = min(oldest, a.Seen)
		}
	}
	s.at, s.facts, s.nextMayGo, s.oldest = time.Now(), f, f.NextMayGoForAny(), oldest
}

// askEach puts a request to some peers at once. It returns the replies and the refusals that come within sealersWait.
func askEach[T wire.Message](ctx context.Context, d *Desk, peers []wire.Peer, request wire.Message) (map[wire.Peer]T, map[wire.Peer]*wire.Failure) {
	ctx, cancel := context.WithTimeout(ctx, sealersWait)
	defer cancel()
	replies, refusals, answers := map[wire.Peer]T{}, map[wire.Peer]*wire.Failure{}, make(chan func(), len(peers))
	for _, p := range peers {
		go func() {
			reply, err := wire.As[T](d.Sealer.Ask(p, request))
			answers <- func() {
				if failure, refused := errors.AsType[*wire.Failure](err); refused {
					refusals[p] = failure
				} else if err == nil {
					replies[p] = reply
				}
			}
		}()
	}
	for range peers {
		select {
		case note := <-answers:
			note()
		case <-ctx.Done():
		}
	}
	return replies, refusals
}
