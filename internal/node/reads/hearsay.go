package reads

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is for a node that has started while no sealer answers. It has its epochs from its peers'
// notices, the map from its disk or a peer, and the root log's hashes from either.

// PublishHearsay replaces all that was published since the start. The notices are ascending, and each may have
// only some of the node's shards. It must not follow Publish. The errors are those of Publish.
func (s *Service) PublishHearsay(notices []*wire.Notice) error {
	v := new(view)
	for _, n := range notices {
		next, err := s.extend(v, n, nil)
		if err != nil {
			return err
		}
		for id, p := range v.peers {
			if _, ok := next.peers[id]; !ok {
				next.peers[id] = p
			}
		}
		v = next
	}
	if v.hearsay = true; s.view.Load().empty() {
		s.silentUntil.CompareAndSwap(nil, new(s.cfg.Now()))
	}
	s.install(v)
	return nil
}

// lastKnown returns the latest epoch at which a node that goes by hearsay knows key's shard, or else the
// newest. When all stop at once, a notice may have reached the members of one shard and none of another's,
// and dormant members may not have stored it.
func (s *Service) lastKnown(v *view, key []byte, minEpoch uint64) uint64 {
	for i := len(v.epochs) - 1; i >= 0; i-- {
		state := v.epochs[i]
		if epoch := state.root.Epoch; epoch >= minEpoch && epoch+s.lagEpochs+MostUnstoredEpochs >= s.heard.Load() && state.layout.find(key) >= 0 {
			return epoch
		}
	}
	return v.epoch
}

// A peer's request for a tile is within these, so that no index of a hash overflows.
const maxTileLevels, maxTiles = 6, 1 << 48

// AnswerPeer serves a request that a peer would send to a sealer, from what this node has itself.
func (s *Service) AnswerPeer(request wire.Message) (wire.Message, error) {
	switch r := request.(type) {
	case *wire.MapRequest:
		if m := s.directory.atHand(); m != nil {
			return m.changes(0), nil
		}
	case *wire.TileRequest:
		if t := r.Tile; isHashTile(t) {
			if data, err := readPast(s, func() ([]byte, error) { return s.localTile(t) }); err == nil {
				return &wire.TileReply{Data: data}, nil
			}
		}
	}
	return nil, wire.Failf(wire.NotHeld, "this node does not have that")
}

func isHashTile(t tlog.Tile) bool {
	return t.H == wire.TileHeight && t.L >= 0 && t.L < maxTileLevels && t.N >= 0 && t.N < maxTiles>>(t.L*t.H) && t.W > 0 && t.W <= tileWidth
}

// borrowTile returns a peer's hashes of a tile, unchecked.
func (s *Service) borrowTile(tile tlog.Tile) ([]byte, error) {
	if data, err := s.localTile(tile); err == nil {
		return data, nil
	}
	reply, err := wire.As[*wire.TileReply](s.cfg.AskPeer(&wire.TileRequest{Tile: tile}))
	if err != nil {
		return nil, fmt.Errorf("asking a peer: %w", err)
	}
	return reply.Data, nil
}
