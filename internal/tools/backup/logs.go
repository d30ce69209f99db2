package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file finds what the archives of each of a registry's root logs have left in a place.

// A stock is that, as far as the hand-overs in the place lead.
type stock struct {
	place   place
	key     *verify.RegistryKey
	shelves []*objects.Shelf // of all logs

	// survey sets these. charter is nil unless newest has one.
	newest  *objects.Findings
	charter *wire.Charter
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
	s := &stock{place: where, key: key}
	begun, ended, err := objects.Logs(ctx, where, key.ID())
	if err != nil {
		return nil, err
	}
	faults := map[uint64]error{} // by the least number of a log that they are a sign of
	for _, log := range ended {
		if _, later, err := objects.Handover(ctx, where, s.key, log); err == nil {
			s.key = later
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
		s.shelves = append(s.shelves, shelves[log]...)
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

func (s *stock) query() objects.Query { return objects.Query{Key: s.key, EarlierLogs: true} }

// survey finds out what the stock can bring back.
func (s *stock) survey(ctx context.Context) (err error) {
	if s.newest, err = objects.Survey(ctx, s.place, s.query()); err == nil && s.newest.Charter != nil {
		s.charter, err = s.newest.Charter.Check(s.key)
	}
	return err
}

// In a sound backup, the archives stop within leadTime or leadEpochs of each other, and of the roots that they have stored.
const leadTime, leadEpochs = 10 * time.Second, 3

// lead returns that in epochs.
func (s *stock) lead() uint64 {
	if s.charter == nil || s.charter.EpochInterval <= 0 {
		return leadEpochs
	}
	return max(leadEpochs, uint64(leadTime/s.charter.EpochInterval))
}

// isFarBeyond reports whether an epoch is later than a crash alone explains.
func (s *stock) isFarBeyond(base, epoch uint64) bool {
	return s.key.EpochsBetween(base, epoch+1) > s.lead()
}
