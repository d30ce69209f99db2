package reads

import (
	"context"
	"math"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/statements"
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

// Statements returns the node's newest statement.
func (s *Service) Statements() *statements.Holder { return s.cfg.Statements }

// StepsBack returns the epochs at which the sealers say that the roots' times have stepped back.
func (s *Service) StepsBack() (*wire.StepsBack, error) {
	return ask[*wire.StepsBack](s, &wire.StepsBackRequest{})
}

// A node asks about beyondBurst tiles beyond its own log at once, and then about one in each askingGap.
const beyondBurst = 16

func (s *Service) mayAskBeyond() bool {
	now := s.cfg.Now()
	s.beyond.SetLimitAt(now, rate.Every(s.askingGap()))
	return s.beyond.AllowN(now, 1)
}

// Tile returns a tile of the root log, from the disk or else from a sealer. Either is checked against a signed root.
func (s *Service) Tile(tile tlog.Tile) ([]byte, error) {
	request, epoch := &wire.TileRequest{Tile: tile}, s.Newest().Epoch
	if !request.Within(epoch+1) && request.Within(math.MaxUint64) {
		if !s.mayAskBeyond() {
			if epoch = s.waitFor(context.Background(), epoch+1, namedWait).epoch; request.Within(epoch + 1) {
				return s.Tile(tile)
			}
			return nil, httpwire.Errorf(httpwire.Unavailable, "this node's root log has no such tile, and it has asked the sealers of too many")
		}
		// The checkpoint may be another node's, and only a sealer can say that the log is not that long.
		newest, err := s.askRoot(wire.NoEpoch)
		if err != nil {
			return nil, err
		}
		epoch = max(epoch, newest.Epoch)
	}
	// Another sealer may be an epoch ahead of that one.
	if !request.Within(epoch + 2) {
		return nil, httpwire.Errorf(httpwire.NotFound, "the root log has no such tile yet")
	} else if !request.Within(epoch + 1) {
		epoch++
	}
	root, err := s.originalRoot(epoch)
	if err != nil {
		return nil, err
	}
	if first := uint64(tile.N) * tileWidth; tile.L == headerLevel && s.key.Load().IsLost(first+uint64(tile.W)-1) {
		return nil, httpwire.Errorf(httpwire.NotFound, "that tile has epochs that were lost when the registry was restored, whose entries are empty")
	} else if tile.L == headerLevel {
		return s.entries(root, tile)
	}
	return s.hashes(root, tile)
}

func (s *Service) hashes(root *Root, tile tlog.Tile) ([]byte, error) {
	read := func(log tlog.HashReader) ([]byte, error) { return tlog.ReadTileData(tile, log) }
	data, err := readStoredLog(s, root, read)
	if err == nil {
		return data, nil
	}
	if data, err = read(s.sealersLog(root)); err != nil {
		return nil, errBadSealer("root log", err)
	}
	return data, nil
}

func (s *Service) entries(root *Root, tile tlog.Tile) (data []byte, _ error) {
	hashes, err := s.hashes(root, leavesOf(tile))
	if err != nil {
		return nil, err
	}
	headers, err := readPast(s, func() ([]verify.Header, error) { return s.localHeaders(tile, hashes) })
	if err != nil {
		s.past.doubt(nameOf(tile))
		headers, err = s.fetchHeaders(ask, tile, hashes)
	}
	for i := 0; i < len(headers) && err == nil; i++ {
		data, err = torchwood.AppendTileEntry(data, headers[i].Leaf())
	}
	return data, err
}
