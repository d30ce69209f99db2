package sealer

import (
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file writes each epoch to the archive, and compacts the log behind it.

// maxUnarchived bounds the epochs that wait for the disk. The backfill
// fetches any that are dropped.
const maxUnarchived = 1024

type archiving struct {
	unarchived    []*ledger.State
	signedTallies []*tally
	archived      *ledger.State // the newest epoch that was written
	// From followedFrom on, this boot has archived each epoch as it was sealed.
	// Only the backfill can tell whether the earlier ones are there.
	followedFrom, lastQueued uint64

	writing      bool
	writingSince time.Duration

	backfilling
}

func (s *Sealer) toArchive(state *ledger.State) {
	if !s.current || state.Epoch > s.lastQueued+1 {
		s.followedFrom = state.Epoch
	}
	if len(s.unarchived) == maxUnarchived {
		s.unarchived = s.unarchived[1:]
		s.followedFrom = max(s.followedFrom, s.unarchived[0].Epoch)
	}
	s.unarchived, s.lastQueued = append(s.unarchived, state), state.Epoch
}

// archive writes what waits, and syncs what a round of backfill has written.
// It lets the notices of a new epoch go first.
func (s *Sealer) archive() {
	if s.writing || len(s.unarchived)+len(s.signedTallies) == 0 && s.unsynced == nil || (s.building || s.notifying) && len(s.unarchived) <= 1 {
		return
	}
	states, tallies, found := s.unarchived, s.signedTallies, s.unsynced
	s.unarchived, s.signedTallies, s.unsynced, s.writing, s.writingSince = nil, nil, nil, true, s.env.Now()
	var compacted *ledger.State
	if s.log.WantsSnapshot() {
		compacted = s.ledger.Freeze()
	}
	index, newest := s.log.Applied(), s.sealed
	var snapshot []byte
	var err error
	s.background(machine.Urgent, func() {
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
			s.env.Fail(fmt.Errorf("sealer archive: %w", err)) // R13
			return
		}
		if s.writing, s.archived = false, newest; found != nil {
			s.takeStock(found)
		}
		if snapshot != nil {
			s.log.Compact(index, snapshot)
		}
	})
}

func (s *Sealer) store(states []*ledger.State, tallies []*tally, newest *ledger.State) error {
	for _, state := range states {
		if err := s.roots.Put(&state.Head); err != nil {
			return err
		}
	}
	for _, t := range tallies {
		if err := s.roots.PutSignatures(t.head.Epoch, t.signatures); err != nil {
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
