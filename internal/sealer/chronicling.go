package sealer

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file writes each epoch to the chronicle, and compacts the log behind it.

// maxUnchronicled bounds the epochs that wait for the disk. The backfill
// fetches any that are dropped.
const maxUnchronicled = 1024

type chronicling struct {
	unchronicled  []*ledger.State
	signedTallies []*signing.Tally
	chronicled    *ledger.State // the newest epoch that was written
	chronicledEnd atomic.Uint64 // the epoch after that, for Answer
	// From followedFrom on, this boot has chronicled each epoch as it was sealed.
	// Only the backfill can tell whether the earlier ones are there.
	followedFrom, lastQueued uint64

	writing      bool
	writingSince time.Duration

	backfilling
}

func (s *Sealer) toChronicle(state *ledger.State) {
	if !s.current || state.Epoch > s.lastQueued+1 {
		s.followedFrom = state.Epoch
	}
	if len(s.unchronicled) == maxUnchronicled {
		s.unchronicled = s.unchronicled[1:]
		s.followedFrom = max(s.followedFrom, s.unchronicled[0].Epoch)
	}
	s.unchronicled, s.lastQueued = append(s.unchronicled, state), state.Epoch
}

// writeChronicle writes what waits, and syncs what a round of backfill has written.
// It lets the notices of a new epoch go first.
func (s *Sealer) writeChronicle() {
	if s.writing || len(s.unchronicled)+len(s.signedTallies) == 0 && s.unsynced == nil || (s.building || s.notifying) && len(s.unchronicled) <= 1 {
		return
	}
	states, tallies, found := s.unchronicled, s.signedTallies, s.unsynced
	s.unchronicled, s.signedTallies, s.unsynced, s.writing, s.writingSince = nil, nil, nil, true, s.env.Now()
	var compacted *ledger.State
	if s.log.WantsSnapshot() {
		compacted = s.ledger.Freeze()
	}
	index, newest := s.log.Applied(), s.sealed
	var snapshot []byte
	var err error
	s.env.Go(machine.Urgent, func() {
		err = s.store(states, tallies, newest)
		if err == nil && (compacted != nil || found != nil) {
			// Until this sync, a crash is mended by applying the log again, and by the backfill.
			err = s.roots.Sync()
		}
		if err == nil && found != nil {
			s.roots.Settle()
		}
		if compacted != nil {
			snapshot = codec.Append(nil, compacted)
		}
	}, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("sealer chronicle: %w", err)) // R13
			return
		}
		s.chronicledEnd.Store(newest.Epoch + 1)
		if s.writing, s.chronicled = false, newest; found != nil {
			s.takeStock(found)
		}
		if snapshot != nil {
			s.log.Compact(index, snapshot)
		}
	})
}

func (s *Sealer) store(states []*ledger.State, tallies []*signing.Tally, newest *ledger.State) error {
	for _, state := range states {
		if err := s.roots.Put(&state.Head); err != nil {
			return err
		}
	}
	for _, t := range tallies {
		if err := s.roots.PutSignatures(t.Epoch(), t.Signatures()); err != nil {
			return err
		}
	}
	for _, state := range states {
		if err := s.tables.Put(state); err != nil {
			return err
		}
	}
	return s.tables.Prune(newest)
}
