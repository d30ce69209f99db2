package reads

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file keeps on disk what reads of the past need from the sealers, so that they go on when
// no sealer answers: the openings of the provable epochs, and the root log's hashes and headers.
//
// The folder is only a cache. All is checked against a signed root whenever it is read, and what is missing
// or wrong is fetched again. It is synced all the same, since one power cut may take the sealers too.

const (
	// pastTurns is how many readers use the folder at once.
	pastTurns = 4
	// After pastTimeout a reader leaves the disk, which may hang, and asks a sealer.
	pastTimeout = line.MaxWait + 500*time.Millisecond
	// maxPastRest is the longest that a new epoch is in memory alone.
	maxPastRest = time.Second
	// pastStepFiles bounds the files of each kind that one call of KeepPast checks or writes.
	pastStepFiles = 64
	maxDoubts     = 1024
	doubtedFile   = -1
)

var errPastSlow = errors.New("the disk is slow")

// A pastName names a file: a tile of the root log, with headerLevel the headers under one, or with epochLevel an epoch.
type pastName struct {
	level  int
	number uint64
}

const headerLevel, epochLevel = -1, -2

func (n pastName) String() string {
	switch n.level {
	case epochLevel:
		return fmt.Sprint("epoch.", n.number)
	case headerLevel:
		return fmt.Sprint("headers.", n.number)
	}
	return fmt.Sprint("tile.", n.level, ".", n.number)
}

func parsePastName(text string) (n pastName, ok bool) {
	if _, err := fmt.Sscanf(text, "headers.%d", &n.number); err == nil {
		n.level = headerLevel
	} else if _, err := fmt.Sscanf(text, "tile.%d.%d", &n.level, &n.number); err != nil {
		n.level = epochLevel
		_, _ = fmt.Sscanf(text, "epoch.%d", &n.number) // Any other text fails the comparison.
	}
	return n, n.String() == text
}

type past struct {
	line *line.Line

	mu      sync.Mutex
	doubted map[pastName]bool
	fetched map[uint64]*epochRecord // by Cuts, and not yet written
	// epochBytes has the room that each epoch's file takes, once this process has written or read it.
	epochBytes map[uint64]int64

	// The rest belongs to KeepPast. files has every file of the folder, and how much of it
	// is known to be right: so many hashes or headers, or 1 for an epoch. Or it has doubtedFile.
	files        map[pastName]int
	credit       time.Duration // for requests to the sealers
	headersFirst bool
}

func newPast() *past {
	return &past{
		line: line.New(pastTurns), doubted: map[pastName]bool{}, fetched: map[uint64]*epochRecord{}, epochBytes: map[uint64]int64{},
	}
}

// KeepPast writes the newest epochs to disk, deletes what is no longer needed, and fetches
// some of what the node has missed. It returns when to call it again, and what the disk
// refused. Calls must not overlap. No reader waits for it.
func (s *Service) KeepPast() (rest time.Duration, err error) {
	p, v := s.past, s.view.Load()
	s.findSpareMap()
	s.storeMap()
	if rest = min(maxPastRest, s.cfg.Settings.EpochInterval); v.empty() {
		return rest, nil
	}
	if p.files == nil {
		if p.files, err = s.listPast(); err != nil {
			return rest, err
		}
	}
	p.credit = min(p.credit, 0) + rest
	tiles := wantedTiles(v, cmp.Or(s.cfg.LogEpochs, defaultLogEpochs))
	for name := range p.files {
		if name.level == epochLevel && s.provable(v, name.number) != nil || name.level != epochLevel && !tiles.has(name) {
			if e := s.cfg.FS.Remove(s.pastPath(name)); e == nil || errors.Is(e, fs.ErrNotExist) {
				delete(p.files, name)
				p.noteSize(name, 0)
			} else {
				err = e
			}
		}
	}
	p.takeDoubts()
	// What memory has goes first, since a request may wait long for a sealer.
	missed, e := s.keepEpochs(v)
	err = errors.Join(err, e, s.keepTiles(v, tiles))
	// Either may lack enough to use up the credit for minutes, so they take turns to go first.
	if p.credit > 0 {
		p.headersFirst = !p.headersFirst
	}
	if err == nil && !p.headersFirst {
		s.fetchEpochs(v, missed)
	}
	if err == nil {
		err = s.keepHeaders(v, tiles)
	}
	if err == nil && p.headersFirst {
		s.fetchEpochs(v, missed)
	}
	if errors.Is(err, fs.ErrNotExist) {
		p.files = nil // The folder was deleted.
	}
	return rest, err
}

// mayAsk reports whether to make a request now. All nodes together make one in gap.
func (s *Service) mayAsk(gap time.Duration) bool {
	if s.past.credit <= 0 {
		return false
	}
	s.past.credit -= gap * time.Duration(s.nodeCount())
	return true
}

// nodeCount is about how many nodes there are.
func (s *Service) nodeCount() int {
	if m := s.directory.current.Load(); m != nil {
		return len(m.peers)
	}
	return s.cfg.Self.Number()
}

func (s *Service) pastPath(name pastName) string { return s.cfg.FS.PathJoin(s.cfg.Dir, name.String()) }

func (s *Service) listPast() (map[pastName]int, error) {
	if err := durable.MakeDir(s.cfg.FS, s.cfg.Dir); err != nil {
		return nil, err
	}
	texts, err := s.cfg.FS.List(s.cfg.Dir)
	if err != nil {
		return nil, err
	}
	files := map[pastName]int{}
	for _, text := range texts {
		if name, ok := parsePastName(text); ok {
			files[name] = 0
		}
	}
	return files, nil
}

// writePast writes a file in place. A tile only grows, so its readers are not disturbed.
func (s *Service) writePast(name pastName, data []byte, right int) error {
	f, err := s.cfg.FS.OpenReadWrite(s.pastPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, named := s.past.files[name]
	s.past.files[name] = 0
	if _, err = f.WriteAt(bytes.Clone(data), 0); err == nil {
		err = f.SyncData()
	}
	if err == nil && !named {
		err = durable.SyncDir(s.cfg.FS, s.cfg.Dir)
	}
	if err = errors.Join(err, f.Close()); err == nil {
		s.past.files[name] = right
		s.past.noteSize(name, len(data))
	}
	return err
}

// noteSize takes the length of a file, which is zero once it is gone.
func (p *past) noteSize(name pastName, length int) {
	if name.level != epochLevel {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.epochBytes[name.number] = durable.RoomFor(int64(length)); length == 0 {
		delete(p.epochBytes, name.number)
	}
}

// EpochFileBytes returns the room that is taken by the files of some epochs, leaving out the pinned ones.
func (s *Service) EpochFileBytes(epochs wire.Epochs) (sizeBytes int64) {
	p, pins := s.past, s.view.Load().pins
	p.mu.Lock()
	defer p.mu.Unlock()
	for epoch, fileBytes := range p.epochBytes {
		if epochs.Has(epoch) && !slices.Contains(pins, epoch) {
			sizeBytes += fileBytes
		}
	}
	return sizeBytes
}

// doubt tells KeepPast that a reader has missed a file, or found it wrong.
func (p *past) doubt(name pastName) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.doubted) < maxDoubts {
		p.doubted[name] = true
	}
}

func (p *past) takeDoubts() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for name := range p.doubted {
		if _, ok := p.files[name]; ok {
			p.files[name] = doubtedFile
		}
	}
	clear(p.doubted)
}

// readPast runs read for a reader, in a turn and for a bounded time.
func readPast[T any](s *Service, read func() (T, error)) (none T, _ error) {
	var value T
	var err error
	if !s.cfg.Within(pastTimeout, func() {
		var permit line.Permit
		if err = permit.Enter(s.past.line); err == nil {
			defer permit.Leave()
			value, err = read()
		}
	}) {
		return none, errPastSlow
	}
	return value, err
}
