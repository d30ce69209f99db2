package sealer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/archive"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// This file writes each epoch to the archive, compacts the log behind it, and
// fetches from other sealers what the archive lacks.

const (
	// maxUnarchived bounds the epochs that wait for the disk. The backfill
	// fetches any that are dropped.
	maxUnarchived = 1024
	// One round of backfill checks maxRootsChecked stored epochs, and fetches
	// maxRootsFetched roots and maxTablesFetched tables.
	maxRootsChecked  = 16384
	maxRootsFetched  = 1024
	maxTablesFetched = 16
	// backfillPause follows a round that fetched nothing.
	backfillPause = time.Second
)

type archiving struct {
	unarchived    []*ledger.State
	signedTallies []*tally
	archived      *ledger.State // the newest epoch that was written

	writing, filling bool
	filled           bool // some round found nothing more to fetch
	backfillAt       time.Duration
}

func (s *Sealer) toArchive(state *ledger.State) {
	if len(s.unarchived) == maxUnarchived {
		s.unarchived = s.unarchived[1:]
	}
	s.unarchived = append(s.unarchived, state)
}

// archive writes what waits. It lets the notices of a new epoch go first.
func (s *Sealer) archive() {
	if s.writing || len(s.unarchived)+len(s.signedTallies) == 0 || (s.building || s.notifying) && len(s.unarchived) <= 1 {
		return
	}
	states, tallies := s.unarchived, s.signedTallies
	s.unarchived, s.signedTallies, s.writing = nil, nil, true
	var compacted *ledger.State
	if s.group.WantsSnapshot() {
		compacted = s.ledger.Freeze()
	}
	index, newest := s.group.Applied(), s.sealed
	var snapshot []byte
	var err error
	s.background(machine.Urgent, func() {
		err = s.store(states, tallies, newest)
		if err == nil && compacted != nil {
			// Until this sync, a crash is mended by applying the log again.
			snapshot, err = codec.Append(nil, compacted), s.roots.Sync()
		}
	}, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("sealer archive: %w", err)) // R13
			return
		}
		s.writing, s.archived = false, newest
		if snapshot != nil {
			s.group.Compact(index, snapshot)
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

// backfill runs one round of fetching.
func (s *Sealer) backfill() {
	if s.filling || s.archived == nil || s.env.Now() < s.backfillAt {
		return
	}
	s.filling = true
	state := s.archived
	var peers []wire.Peer // in a random rotation, so that a dead one is not always first
	for i, first := 0, s.env.Rand().Uint64()>>1; i < len(s.others); i++ {
		peers = append(peers, s.others[(first+uint64(i))%uint64(len(s.others))])
	}
	var progress bool
	var err error
	s.background(machine.Urgent, func() {
		var roots, tables int
		// The newest epoch's signatures may still be on their way.
		if roots, err = s.fillRoots(state.Epoch, peers); err == nil {
			tables, err = s.fillTables(state, peers)
		}
		progress = roots+tables > 0
	}, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("sealer archive: %w", err))
			return
		}
		if s.filling = false; !progress {
			s.filled, s.backfillAt = true, s.env.Now()+backfillPause
		}
	})
}

// fillRoots completes the first run of epochs before end that are missing or
// unsigned. It returns how many it completed; its errors are the disk's.
func (s *Sealer) fillRoots(end uint64, peers []wire.Peer) (int, error) {
	for checked := 0; s.roots.Whole() < end && s.roots.Advance(s.roots.Whole()); checked++ {
		if checked == maxRootsChecked {
			return checked, nil
		}
	}
	from := s.roots.Whole()
	if from >= end {
		return 0, nil
	}
	tallies := make([]*tally, min(end-from, maxRootsFetched))
	done := 0
	for _, p := range append([]wire.Peer{s.Self}, peers...) {
		request := &wire.RootsRequest{From: from + uint64(done), Count: uint64(len(tallies) - done)}
		var reply *wire.RootsReply
		if p == s.Self {
			reply = s.loggedRoots(request, end)
		} else if reply, _ = wire.As[*wire.RootsReply](s.env.Call(p, request)); reply == nil {
			continue
		}
		first := done
		for i := first; i < min(len(tallies), first+len(reply.Roots)); i++ {
			root := &reply.Roots[i-first]
			if tallies[i] == nil {
				var err error
				if tallies[i], err = s.adopt(from+uint64(i), root); err != nil {
					return done, err
				} else if tallies[i] == nil {
					break
				}
			}
			if s.add(tallies[i], root.Signatures...) && i == done {
				if err := s.roots.PutSignatures(from+uint64(i), tallies[i].signatures); err != nil {
					return done, err
				}
				done++
			}
		}
		if done == len(tallies) {
			break
		}
	}
	return done, nil
}

// adopt stores and signs a root, if it continues the stored log and some sealer
// has signed that log. Sealers sign only what is committed, so it is (R4).
func (s *Sealer) adopt(epoch uint64, root *wire.LoggedRoot) (*tally, error) {
	head, err := s.roots.Head(epoch, root)
	if errors.Is(err, archive.ErrMissing) {
		return nil, nil
	}
	checkpoint := head.Checkpoint()
	if !slices.ContainsFunc(root.Signatures, func(signature wire.Signature) bool {
		return rootlog.Signed(s.key(), checkpoint, verify.Signature(signature))
	}) {
		return nil, nil
	}
	return s.newTally(head), s.roots.Put(head)
}

// loggedRoots answers another sealer's request, from the epochs before end.
func (s *Sealer) loggedRoots(r *wire.RootsRequest, end uint64) *wire.RootsReply {
	reply := new(wire.RootsReply)
	for epoch := r.From; epoch < end && epoch-r.From < min(r.Count, maxRootsFetched); epoch++ {
		root, err := s.roots.Get(epoch)
		if err != nil {
			break
		}
		if root.Signatures == nil {
			head, err := s.roots.Head(epoch, &root)
			if err != nil {
				break
			}
			root.Signatures = s.newTally(head).signatures
		}
		reply.Roots = append(reply.Roots, root)
	}
	return reply
}

// fillTables fetches tables that state needs, newest first. It returns how many
// it stored; its errors are the disk's.
func (s *Sealer) fillTables(state *ledger.State, peers []wire.Peer) (fetched int, err error) {
	for _, p := range peers {
		for _, epoch := range slices.Backward(s.tables.Missing(state)) {
			reply, err := wire.As[*wire.TableReply](s.env.Call(p, &wire.TableRequest{Epoch: epoch}))
			if failed(err, wire.NotHeld) {
				continue
			} else if err != nil {
				break
			}
			if err := s.tables.PutFile(epoch, reply.File); errors.Is(err, archive.ErrMissing) {
				continue
			} else if err != nil {
				return fetched, err
			}
			if fetched++; fetched == maxTablesFetched {
				return fetched, nil
			}
		}
	}
	return fetched, nil
}

func failed(err error, code wire.FailureCode) bool {
	failure, ok := errors.AsType[*wire.Failure](err)
	return ok && failure.Code == code
}
