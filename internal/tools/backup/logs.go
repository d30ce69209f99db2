package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file finds what the archives of each of a registry's root logs have left in a place.

// A stock is that, as far as the hand-overs in the place lead.
type stock struct {
	key     *verify.RegistryKey
	shelves []*objects.Shelf // of all logs
	last    []*objects.Shelf // of the last
	// first is the charter that the last log began with, or nil.
	first *wire.SignedCharter
}

// logsOf returns the numbers of a key's root logs, ascending.
func logsOf(key *verify.RegistryKey) []uint64 {
	logs := []uint64{0}
	for _, s := range key.Successions() {
		logs = append(logs, verify.LogOf(s.Epoch))
	}
	return slices.Compact(logs)
}

// takeStock follows every hand-over in a place. Each later charter has it too, so the loss of its own object hides nothing.
func takeStock(ctx context.Context, where place, key *verify.RegistryKey) (*stock, error) {
	s := &stock{key: key}
	begun, ended, err := objects.Logs(ctx, where, key.ID())
	if err != nil {
		return nil, err
	}
	faults := map[uint64]error{} // by the least number of a log that they are a sign of
	for _, log := range ended {
		if first, later, err := objects.Handover(ctx, where, s.key, log); err == nil {
			s.first, s.key = first, later
		} else if faults[log+1] = err; !isDamage(err) {
			return nil, err
		}
	}
	shelves := map[uint64][]*objects.Shelf{}
	for _, log := range begun {
		found, err := objects.Shelves(ctx, where, objects.Log{Registry: key.ID(), Number: log})
		if err != nil {
			return nil, err
		}
		for _, id := range slices.Sorted(maps.Keys(found)) {
			if shelves[log] = append(shelves[log], found[id]); log > s.key.Log() {
				faults[log] = errors.Join(faults[log], s.followCharter(ctx, found[id]), fmt.Errorf("%v of root log %d has written there", id, log))
			}
		}
	}
	for log, fault := range faults {
		if log > s.key.Log() {
			return nil, fmt.Errorf("the registry has been handed over, and the backup no longer shows how; put that object back, or give the config that init wrote then: %w", fault)
		}
	}
	for _, log := range logsOf(s.key) {
		s.shelves, s.last = append(s.shelves, shelves[log]...), shelves[log]
	}
	if s.first != nil && verify.LogOf(s.first.Epoch) != s.key.Log() {
		s.first = nil
	}
	return s, nil
}

func (s *stock) followCharter(ctx context.Context, shelf *objects.Shelf) error {
	signed, err := shelf.Charter(ctx, s.key)
	if err == nil {
		charter, _ := signed.Check(s.key) // It has just passed, which has followed it.
		s.key, _ = charter.Follow(s.key)
	}
	return err
}

// reach returns a number that rises for as long as the archives of the last log store epochs or charters.
func (s *stock) reach(ctx context.Context) (sum uint64, _ error) {
	for _, shelf := range s.last {
		chains, err := chainsOf(ctx, shelf)
		if err != nil {
			return 0, err
		}
		var end uint64
		for _, c := range chains {
			end = max(end, c.end)
		}
		if sum += end; len(chains) > 0 {
			if signed, err := shelf.Charter(ctx, s.key); err == nil {
				sum += signed.Epoch
			}
		}
	}
	return sum, nil
}

// A checkedCharter has passed under a stock's key.
type checkedCharter struct {
	*wire.Charter
	signed *wire.SignedCharter
	key    *verify.RegistryKey // its own
}

// newestCharter returns that of the last log, or nil. fault is told of each archive's that cannot be read, unless that has no records either.
func (s *stock) newestCharter(ctx context.Context, fault func(error)) (newest *checkedCharter) {
	all := []*wire.SignedCharter{s.first}
	for _, shelf := range s.last {
		signed, err := shelf.Charter(ctx, s.key)
		if errors.Is(err, fs.ErrNotExist) {
			if runs, failure := shelf.Runs(ctx); failure == nil && len(runs) == 0 {
				continue
			}
		}
		if all = append(all, signed); err != nil {
			fault(err)
		}
	}
	for _, signed := range all {
		if signed == nil {
			continue
		}
		c := &checkedCharter{signed: signed}
		c.Charter, _ = signed.Check(s.key) // It has just passed.
		c.key, _ = verify.ParseRegistryKey(c.RegistryKey)
		// These lists only grow, whereas a charter may be newer than its epoch.
		if newest == nil || cmp.Or(cmp.Compare(len(c.key.Successions()), len(newest.key.Successions())),
			cmp.Compare(len(c.Revoked), len(newest.Revoked)), cmp.Compare(signed.Epoch, newest.signed.Epoch)) >= 0 {
			newest = c
		}
	}
	return newest
}
