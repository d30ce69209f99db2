package backup

import (
	"cmp"
	"context"
	"errors"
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

func takeStock(ctx context.Context, where place, key *verify.RegistryKey) (*stock, error) {
	s := &stock{key: key}
	for i := 0; i < len(logsOf(s.key)); i++ {
		log := logsOf(s.key)[i]
		shelves, err := objects.Shelves(ctx, where, objects.Log{Registry: key.ID(), Number: log})
		if err != nil {
			return nil, err
		}
		s.last = nil
		for _, id := range slices.Sorted(maps.Keys(shelves)) {
			s.last = append(s.last, shelves[id])
		}
		s.shelves = append(s.shelves, s.last...)
		if first, later, err := objects.Handover(ctx, where, s.key, log); err == nil {
			s.first, s.key = first, later
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if s.first != nil && verify.LogOf(s.first.Epoch) != s.key.Log() {
		s.first = nil
	}
	return s, nil
}

// A checkedCharter has passed under a stock's key.
type checkedCharter struct {
	*wire.Charter
	signed *wire.SignedCharter
	key    *verify.RegistryKey // its own
}

// newestCharter returns that of the last log, or nil. fault is told of each archive's that cannot be read.
func (s *stock) newestCharter(ctx context.Context, fault func(error)) (newest *checkedCharter) {
	all := []*wire.SignedCharter{s.first}
	for _, shelf := range s.last {
		signed, err := shelf.Charter(ctx, s.key)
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
