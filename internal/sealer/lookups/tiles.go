package lookups

import (
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func (s *Service) answerTile(p *Present, r *wire.TileRequest) (wire.Message, error) {
	if newest := p.Shown.State.Epoch; !r.Within(newest + 1) {
		return nil, wire.Failf(wire.TooNew, "the root log has no such tile at epoch %d", newest)
	}
	if r.L >= 0 {
		data, err := tlog.ReadTileData(r.Tile, eitherHashes{s.history.tail, s.config.Roots})
		return &wire.TileReply{Data: data}, err
	}
	reply := new(wire.TileReply)
	for i := range uint64(r.W) {
		header, err := s.headerOf(uint64(r.N)<<r.H + i)
		if err == nil {
			reply.Data, err = torchwood.AppendTileEntry(reply.Data, header.Leaf())
		}
		if err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// headerOf looks in memory first, since the chronicle lags by an epoch or so.
func (s *Service) headerOf(epoch uint64) (verify.Header, error) {
	if e := s.history.get(epoch); e != nil {
		signed, err := verify.ParseSignedRoot(e.signedRoot)
		if err != nil {
			return verify.Header{}, err
		}
		return signed.Header, nil
	}
	root, err := s.config.Roots.Get(epoch)
	return verify.Header{Epoch: epoch, Root: verify.Root(root.Root), Time: time.UnixMilli(root.UnixMilli)}, err
}
