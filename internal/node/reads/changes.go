package reads

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// Changes appends to dst the proof of which slots of a shard differ between two
// epochs. There is none if the shard split or merged between them.
func (s *Service) Changes(dst []byte, since, epoch uint64, shard uint32) ([]byte, error) {
	newer, key, err := s.shardSource(epoch, shard, nil)
	if err != nil {
		return nil, err
	}
	older, _, err := s.shardSource(since, shard, key)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(older.hi, newer.hi) {
		return nil, httpwire.Errorf(httpwire.NotFound, "shard %d split or merged after epoch %d", shard, since)
	}
	for _, src := range []source{older, newer} {
		if err := s.inTurn(s.lines.usual, src, key, func(t *line.Turn) error { return s.checkState(t, src, key) }); err != nil {
			return nil, err
		}
	}
	changes := proof.Changes{Older: proof.AppendShard(nil, older.top.A, older.top.B), Newer: proof.AppendShard(nil, newer.top.A, newer.top.B)}
	before := older.state.Values()
	for slot, value := range before.Diff(newer.state.Values()) {
		if len(changes.Moves) == proof.MaxMoves {
			return nil, httpwire.Errorf(httpwire.NotFound, "more than %d pages of shard %d changed", proof.MaxMoves, shard)
		}
		old := before.Get(slot)
		changes.Moves = append(changes.Moves, proof.Move{Slot: slot, By: *value.Sub(&value, &old)})
	}
	return changes.Append(dst), nil
}
