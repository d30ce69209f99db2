package proving

import (
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file compares a shard with what it was at an older epoch.

// Diff appends to dst the start of the proof of spans, less the records that are as they were in older. Both
// shards hold the first span's start. It begins no page at or after end, which is at most s.Hi.
func (s *Shard) Diff(dst []byte, older *Shard, spans []proof.Span, end []byte, keysOnly bool) ([]byte, error) {
	from := proof.DiffSource{Older: older.Source.Records, OlderHi: older.Hi}
	from.Newer = func(key []byte) (*proof.Opened, error) {
		if !page.Below(key, end) {
			return nil, nil
		}
		o, err := s.opened(key)
		return &o, err
	}
	if !keysOnly {
		from.EachValue = s.Source.EachValue
	}
	runs, err := proof.Diff(spans, from)
	if errors.Is(err, proof.ErrMerged) {
		return nil, httpwire.Errorf(httpwire.NotFound, "%v", proof.ErrMerged)
	} else if err != nil {
		return nil, err
	}
	pages := make([]proof.Opened, len(runs))
	for i := range runs {
		pages[i].Slot = runs[i].Slot
	}
	if err := s.Source.Open(pages); err != nil {
		return nil, err
	}
	for i := range runs {
		runs[i].Opening = *pages[i].Compressed
	}
	return proof.AppendDiff(dst, runs), nil
}

// Changes appends to dst the proof of which slots differ from those of older, which has the same range.
// It uses no Source, so the caller has checked the Values of both.
func (s *Shard) Changes(dst []byte, older *Shard) ([]byte, error) {
	changes := proof.Changes{Older: proof.AppendShard(nil, older.Top.A, older.Top.B), Newer: proof.AppendShard(nil, s.Top.A, s.Top.B)}
	for slot, value := range older.Values.Diff(s.Values) {
		if len(changes.Moves) == proof.MaxMoves {
			return nil, httpwire.Errorf(httpwire.NotFound, "more than %d pages of shard %d changed", proof.MaxMoves, s.Number)
		}
		old := older.Values.Get(slot)
		changes.Moves = append(changes.Moves, proof.Move{Slot: slot, By: *value.Sub(&value, &old)})
	}
	return changes.Append(dst), nil
}
