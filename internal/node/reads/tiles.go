package reads

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// Checkpoint returns the newest checkpoint of the root log, as a signed note.
func (s *Service) Checkpoint() ([]byte, error) {
	root, err := s.Root(s.Newest().Epoch)
	if err != nil {
		return nil, err
	}
	signed, err := verify.ParseSignedRoot(root.Signed)
	if err != nil {
		return nil, err
	}
	key, err := s.RegistryKey().Follow(signed.Successions)
	if err != nil {
		return nil, err
	}
	return rootlog.Note(key, signed), nil
}

// Tile returns a tile of the root log, which only sealers store.
func (s *Service) Tile(tile tlog.Tile) ([]byte, error) {
	request := &wire.TileRequest{Tile: tile}
	// Another node's checkpoint may be an epoch ahead of this one's.
	if !request.Within(s.Newest().Epoch + 2) {
		return nil, httpwire.Errorf(httpwire.NotFound, "the root log has no such tile yet")
	}
	reply, err := ask[*wire.TileReply](s, request)
	if err != nil {
		return nil, err
	}
	return reply.Data, nil
}
