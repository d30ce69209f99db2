package reads

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps the root log's hashes on disk, as tiles. They are only ever read through
// tlog.TileHashReader, which checks each against the newest signed root.

const (
	// defaultLogEpochs take 64 MiB, their headers 96 MiB, and at one a second are 24 days.
	defaultLogEpochs = 1 << 21
	tileWidth        = 1 << wire.TileHeight
	// tileGap is mayAsk's gap for one tile, with the few that it is checked by.
	tileGap = 20 * time.Millisecond
)

// A tileSet is the tiles that prove consistency from the recent epochs and the pinned ones.
type tileSet struct {
	recent []verify.Run // the newest first
	size   uint64       // of the log
	pins   []uint64
}

func wantedTiles(v *view, lost rootlog.Lost, epochs uint64) tileSet {
	return tileSet{recent: lost.Last(epochs+1, v.epoch+1), size: v.latest().root.LogSize, pins: v.pins}
}

// tileOver returns the number of the tile that lies over an epoch at some level.
func tileOver(epoch uint64, level int) uint64 { return epoch >> (wire.TileHeight * (level + 1)) }

func (t tileSet) has(name pastName) bool {
	if name.level == headerLevel {
		name.level = 0
	}
	return name.level >= 0 && (name.number >= tileOver(t.recent[0].First, name.level) ||
		slices.ContainsFunc(t.recent, func(r verify.Run) bool {
			return tileOver(r.First, name.level) <= name.number && name.number <= tileOver(r.End, name.level)
		}) ||
		slices.ContainsFunc(t.pins, func(pin uint64) bool { return tileOver(pin, name.level) == name.number }))
}

// all yields each tile with its width, the newest of each level first.
func (t tileSet) all(yield func(pastName, int) bool) {
	for level := 0; t.size>>(wire.TileHeight*level) > 0; level++ {
		hashes := t.size >> (wire.TileHeight * level)
		visit := func(number uint64) bool {
			return number*tileWidth >= hashes || yield(pastName{level: level, number: number}, int(min(hashes-number*tileWidth, tileWidth)))
		}
		for i, run := range t.recent {
			if i == 0 {
				run.End = t.size
			}
			for number := tileOver(run.End, level) + 1; number > tileOver(run.First, level); number-- {
				if !visit(number - 1) {
					return
				}
			}
		}
		for _, pin := range t.pins {
			if !visit(tileOver(pin, level)) {
				return
			}
		}
	}
}

// tileReader is a tlog.TileReader made of two functions.
type tileReader struct {
	read func(tlog.Tile) ([]byte, error)
	save func(tlog.Tile, []byte)
}

func (tileReader) Height() int { return wire.TileHeight }

func (r tileReader) ReadTiles(tiles []tlog.Tile) (data [][]byte, err error) {
	data = make([][]byte, len(tiles))
	for i := 0; i < len(tiles) && err == nil; i++ {
		data[i], err = r.read(tiles[i])
	}
	return data, err
}

func (r tileReader) SaveTiles(tiles []tlog.Tile, data [][]byte) {
	for i := 0; i < len(tiles) && r.save != nil; i++ {
		r.save(tiles[i], data[i])
	}
}

func (r tileReader) under(root *Root) tlog.HashReader {
	return tlog.TileHashReader(tlog.Tree{N: int64(root.LogSize), Hash: root.logHash}, r)
}

func nameOf(tile tlog.Tile) pastName { return pastName{level: tile.L, number: uint64(tile.N)} }

func hashIndex(name pastName, i int) int64 {
	return tlog.StoredHashIndex(wire.TileHeight*name.level, int64(name.number)*tileWidth+int64(i))
}

// storedTile returns what the disk has of a tile, unchecked. A file that cannot be read has nothing.
func (s *Service) storedTile(tile tlog.Tile) []byte {
	data, _ := durable.ReadFile(s.cfg.FS, s.pastPath(nameOf(tile)))
	return data[:min(len(data)/tlog.HashSize, tile.W)*tlog.HashSize]
}

// localTile is storedTile with the rest from memory.
func (s *Service) localTile(tile tlog.Tile) ([]byte, error) {
	data := s.storedTile(tile)
	var indexes []int64
	for i := len(data) / tlog.HashSize; i < tile.W; i++ {
		indexes = append(indexes, hashIndex(nameOf(tile), i))
	}
	hashes, err := s.tail.ReadHashes(indexes)
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	return data, err
}

func (s *Service) fetchTile(ask func(*Service, wire.Message) (*wire.TileReply, error), tile tlog.Tile) ([]byte, error) {
	reply, err := ask(s, &wire.TileRequest{Tile: tile})
	if err != nil {
		return nil, err
	}
	return reply.Data, nil
}

// sealersLog reads the log up to root from a sealer, for a reader.
func (s *Service) sealersLog(root *Root) tlog.HashReader {
	return tileReader{read: func(tile tlog.Tile) ([]byte, error) { return s.fetchTile(ask, tile) }}.under(root)
}

// readStoredLog runs use for a reader, on what the disk and memory have of the log up to root.
func readStoredLog[T any](s *Service, root *Root, use func(tlog.HashReader) (T, error)) (T, error) {
	return readPast(s, func() (T, error) {
		var used []pastName
		result, err := use(tileReader{read: func(tile tlog.Tile) ([]byte, error) {
			used = append(used, nameOf(tile))
			return s.localTile(tile)
		}}.under(root))
		if errors.Is(err, rootlog.ErrNotKept) {
			used = used[max(0, len(used)-1):]
		}
		for i := 0; i < len(used) && err != nil; i++ {
			s.past.doubt(used[i])
		}
		return result, err
	})
}

// keepTiles checks the tiles that are new or doubted, and fetches those that fail.
func (s *Service) keepTiles(v *view, wanted tileSet) (diskErr error) {
	files, steps := s.past.files, 0
	save := func(tile tlog.Tile, data []byte) {
		if name := nameOf(tile); bytes.Equal(s.storedTile(tile), data) {
			files[name] = tile.W
		} else if err := s.writePast(name, data, tile.W); err != nil {
			diskErr = err
		}
	}
	load := func(name pastName, read func(tlog.Tile) ([]byte, error)) bool {
		_, err := tileReader{read, save}.under(v.latest().root).ReadHashes([]int64{hashIndex(name, 0)})
		return err == nil
	}
	for name, width := range wanted.all {
		if files[name] >= width {
			continue
		}
		if !load(name, s.localTile) && (!v.hearsay || !load(name, s.borrowTile)) {
			if !s.mayAsk(tileGap) {
				break
			}
			// One that no sealer has must not hold up the others.
			load(name, func(tile tlog.Tile) ([]byte, error) { return s.fetchTile(askPatiently, tile) })
		}
		if steps++; steps == pastStepFiles || diskErr != nil {
			s.past.unfinished = true
			break
		}
	}
	return diskErr
}
