package reads

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps the root log's headers on disk, a file for each tile of leaves. A header needs no
// signatures of its own, since the log's hashes tie it to the newest checkpoint.

const (
	// packedHeaderBytes is the end of a header's leaf: its root, and its time.
	packedHeaderBytes = len(verify.Root{}) + 8
	// headersGap is mayAsk's gap for a tile of headers, each of which a sealer reads by itself.
	headersGap = 50 * time.Millisecond
)

func packHeader(leaf []byte) []byte { return leaf[max(0, len(leaf)-packedHeaderBytes):] }

func unpackHeader(epoch uint64, packed []byte) verify.Header {
	root, millis := verify.Root(packed), binary.BigEndian.Uint64(packed[len(verify.Root{}):])
	return verify.Header{Epoch: epoch, Root: root, Time: time.UnixMilli(int64(millis)).UTC()}
}

// leavesOf returns the tile that has the hashes of a tile of headers.
func leavesOf(tile tlog.Tile) tlog.Tile {
	tile.L = 0
	return tile
}

// storedHeaders returns a file of packed headers, unchecked. One that cannot be read has none.
func (s *Service) storedHeaders(number uint64) []byte {
	data, _ := durable.ReadFile(s.cfg.FS, s.pastPath(pastName{level: headerLevel, number: number}))
	return data
}

// headerIn returns an epoch's header from its tile's packed ones, unchecked. Memory has the newest.
func (s *Service) headerIn(packed []byte, epoch uint64) (verify.Header, bool) {
	header, ok := s.tail.Header(epoch)
	if at := int(epoch%tileWidth) * packedHeaderBytes; !ok && at+packedHeaderBytes <= len(packed) {
		return unpackHeader(epoch, packed[at:]), true
	}
	return header, ok
}

// checkHeaders returns a tile's headers, if each has its hash among the checked leaves.
func (s *Service) checkHeaders(tile tlog.Tile, packed, leaves []byte) ([]verify.Header, error) {
	headers := make([]verify.Header, tile.W)
	for i := range headers {
		epoch := uint64(tile.N)*tileWidth + uint64(i)
		header, ok := s.headerIn(packed, epoch)
		if !ok || tlog.RecordHash(header.Leaf()) != tlog.Hash(leaves[i*tlog.HashSize:]) {
			return nil, fmt.Errorf("the header of epoch %d is missing or wrong", epoch)
		}
		headers[i] = header
	}
	return headers, nil
}

func (s *Service) localHeaders(tile tlog.Tile, leaves []byte) ([]verify.Header, error) {
	return s.checkHeaders(tile, s.storedHeaders(uint64(tile.N)), leaves)
}

func (s *Service) fetchHeaders(ask func(*Service, wire.Message) (*wire.TileReply, error), tile tlog.Tile, leaves []byte) ([]verify.Header, error) {
	data, err := s.fetchTile(ask, tile)
	var packed, leaf []byte
	for err == nil && len(data) > 0 {
		leaf, data, err = torchwood.ReadTileEntry(data)
		packed = append(packed, packHeader(leaf)...)
	}
	var headers []verify.Header
	if err == nil {
		headers, err = s.checkHeaders(tile, packed, leaves)
	}
	if err != nil {
		return nil, errBadSealer("headers", err)
	}
	return headers, nil
}

// loggedRoot returns an epoch's root under the newest checkpoint.
func (s *Service) loggedRoot(epoch uint64) (*Root, error) {
	v := s.view.Load()
	if v.empty() || epoch > v.epoch {
		return nil, rootlog.ErrNotKept
	}
	newest, err := verify.ParseSignedRoot(v.latest().root.Signed)
	if err != nil {
		return nil, err
	}
	key, name := s.key.Load(), pastName{level: headerLevel, number: tileOver(epoch, 0)}
	signed, err := readStoredLog(s, v.latest().root, func(log tlog.HashReader) (*verify.SignedRoot, error) {
		header, ok := s.headerIn(s.storedHeaders(name.number), epoch)
		if !ok {
			return nil, rootlog.ErrNotKept
		}
		return rootlog.Assemble(key, header, newest.Checkpoint, newest.Signatures, log)
	})
	if err == nil {
		signed, err = key.CheckSignedRoot(signed.Bytes())
	}
	if err != nil {
		s.past.doubt(name)
		return nil, err
	}
	return rootOf(signed), nil
}

// keepHeaders checks the headers that are new or doubted, and fetches those that fail. Their hashes come first.
func (s *Service) keepHeaders(v *view, wanted tileSet) error {
	files, steps, lost := s.past.files, 0, rootlog.Lost(s.key.Load().Lost())
	for leaves, width := range wanted.all {
		if first := leaves.number * tileWidth; leaves.level == 0 {
			width = int(lost.Clip(first, first+uint64(width)) - first) // Lost epochs have no headers.
		}
		name := pastName{level: headerLevel, number: leaves.number}
		if leaves.level > 0 || steps == pastStepFiles {
			s.past.unfinished = s.past.unfinished || leaves.level == 0
			break
		} else if files[name] >= width || files[leaves] < width {
			continue
		}
		steps++
		tile := tlog.Tile{H: wire.TileHeight, L: headerLevel, N: int64(name.number), W: width}
		hashes, err := tlog.ReadTileData(leavesOf(tile), tileReader{read: s.localTile}.under(v.latest().root))
		if err != nil {
			s.past.doubt(leaves)
			continue
		}
		stored := s.storedHeaders(name.number)
		headers, err := s.checkHeaders(tile, stored, hashes)
		if err != nil {
			if !s.mayAsk(headersGap) {
				break
			} else if headers, err = s.fetchHeaders(askPatiently, tile, hashes); err != nil {
				continue // One that no sealer has must not hold up the others.
			}
		}
		var packed []byte
		for _, header := range headers {
			packed = append(packed, packHeader(header.Leaf())...)
		}
		if bytes.HasPrefix(stored, packed) {
			files[name] = width
		} else if err := s.writePast(name, packed, width); err != nil {
			return err
		}
	}
	return nil
}
