package reads

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file keeps the map on disk, for a time when no sealer answers. One that is large for the node's
// memory is only there, unless readers use it: 30,000 nodes would otherwise hold 700 GB of maps (journal/ten-thousand-nodes.md).

const (
	// mapFile is in the folder of KeepPast. It holds a message, whose fields have been the same since format 5.
	mapFile = "map"
	// It is written at most once in storeGap for each node, which is about 20 KB a second.
	storeGap = 10 * time.Millisecond
	// An entry takes about entryBytes in memory, and storedEntryBytes in the file.
	entryBytes, storedEntryBytes = 320, 100
	// A map that takes over one part in mapShare of the read path's memory leaves it after mapIdle without a reader.
	mapShare, mapIdle = 8, time.Minute
)

// An outline is what a node remembers of a map that may have left its memory.
type outline struct {
	version        uint64
	peers, entries int
}

func (m *shardMap) outline() *outline {
	return &outline{m.version, len(m.peers), len(m.routes) + len(m.peers)}
}

type storedMap struct {
	// written is the version that this process has put in the file.
	written atomic.Uint64
	// unloaded says that the file may have a map, though memory has none.
	unloaded atomic.Bool
	loading  sync.Mutex
	usedAt   atomic.Pointer[time.Time] // by a reader, to within a second

	// These belong to KeepPast.
	writeAt  time.Time
	borrowed bool // a peer has been asked for its own
}

func (s *Service) isLarge(entries int) bool {
	return int64(entries)*entryBytes > s.cfg.MemoryBytes/mapShare
}

func (s *Service) mapPath() string { return s.cfg.FS.PathJoin(s.cfg.Dir, mapFile) }

// readMap returns the map on the disk, or nil.
func (s *Service) readMap() *shardMap {
	var m wire.Map
	// The message's version is not judged, since after an upgrade no other map may be at hand until the sealers resume.
	message := codec.Func(func(c *codec.C) {
		var version uint8
		var kind uint64
		c.Versions(&version, math.MaxUint8)
		codec.Uint(c, &kind)
		m.Walk(c)
	})
	if s.readFile(mapFile, message) != nil {
		return nil
	}
	return new(shardMap).with(&m)
}

// readFile decodes what writeMessage has put in a file.
func (s *Service) readFile(file string, into codec.Walker) error {
	data, err := durable.ReadFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, file))
	if err == nil {
		_, err = frame.Next(data, into)
	}
	return err
}

func (s *Service) writeMessage(file string, m wire.Message) error {
	if err := s.cfg.FS.MkdirAll(s.cfg.Dir, 0o755); err != nil {
		return err
	}
	return durable.WriteFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, file), frame.Append(nil, &wire.Envelope{Message: m}))
}

// noteMapUse keeps the map in memory for a reader.
func (s *Service) noteMapUse() {
	if now, last := s.cfg.Now(), s.directory.file.usedAt.Load(); last == nil || now.Sub(*last) > time.Second {
		s.directory.file.usedAt.Store(new(now))
	}
}

// anyMap returns a reader the best map that needs no request, or nil. It may wait for the disk.
func (s *Service) anyMap() *shardMap {
	d := &s.directory
	if s.noteMapUse(); d.atHand() == nil && d.file.unloaded.Load() {
		_, _ = readPast(s, func() (none struct{}, _ error) { // A disk that is slow leaves this reader without.
			d.file.loading.Lock()
			defer d.file.loading.Unlock()
			if d.atHand() == nil && d.file.unloaded.Load() {
				m := s.readMap()
				d.spare.Store(m)
				d.file.unloaded.Store(m != nil)
			}
			return none, nil
		})
	}
	return d.atHand()
}

// keepMapFile is the part of KeepPast that concerns the map.
func (s *Service) keepMapFile() {
	d := &s.directory
	m := d.current.Load()
	if m != nil {
		d.spare.Store(nil)
		s.storeMap(m)
	} else if d.newest.Load() == nil {
		s.findSpareMap()
	}
	if used := d.file.usedAt.Load(); used != nil && s.cfg.Now().Sub(*used) < mapIdle {
		return
	}
	// What the disk has refused stays, since routing would otherwise need a sealer.
	if m != nil && s.isLarge(m.outline().entries) && d.file.written.Load() == m.version {
		d.file.unloaded.Store(true)
		d.current.CompareAndSwap(m, nil)
	}
	if spare := d.spare.Load(); spare != nil && s.isLarge(spare.outline().entries) && d.file.unloaded.Load() {
		d.spare.Store(nil)
	}
}

// storeMap writes the sealers' map to disk, unless that has it or has just been given one.
func (s *Service) storeMap(m *shardMap) {
	f := &s.directory.file
	if m.version == f.written.Load() || s.cfg.Now().Before(f.writeAt) {
		return
	}
	f.writeAt = s.cfg.Now().Add(time.Duration(len(m.peers)) * storeGap)
	if s.writeMessage(mapFile, m.changes(0)) == nil {
		f.written.Store(m.version)
	}
}

// findSpareMap gives a node that has had no map from a sealer the one on its disk, or else a peer's.
// A large one stays on the disk, since all nodes may be starting at once.
func (s *Service) findSpareMap() {
	d := &s.directory
	spare := d.spare.Load()
	if spare == nil && !d.file.unloaded.Load() {
		if info, err := s.cfg.FS.Stat(s.mapPath()); err == nil && s.isLarge(int(info.Size()/storedEntryBytes)) {
			d.file.unloaded.Store(true)
		} else if err == nil {
			spare = s.readMap()
			d.spare.Store(spare)
		}
	}
	if v := s.view.Load(); v.hearsay && !d.file.borrowed && (spare == nil && !d.file.unloaded.Load() || spare != nil && spare.version < v.mapVersion) {
		m, err := wire.As[*wire.Map](s.cfg.AskPeer(&wire.MapRequest{}))
		if d.file.borrowed = err == nil; d.file.borrowed && (spare == nil || m.Version > spare.version) {
			// Nothing vouches for it. Under this version, a client asks for every route again once the sealers are back.
			d.file.unloaded.Store(false)
			d.spare.Store(new(shardMap).with(&wire.Map{Version: 1, Routes: m.Routes, Peers: m.Peers}))
		}
	}
}
