package reads

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps on disk what reads of the past need from the sealers, so that they go on when
// no sealer answers: the openings of the provable epochs, and the root log's hashes and headers.
//
// The folder is only a cache. All is checked against a signed root whenever it is read, and what is missing
// or wrong is fetched again. It is synced all the same, since one power cut may take the sealers too.
// A small node writes many epochs at once. Until then its WAL has their notices, which a start gives to Recall.

const (
	// pastTurns is how many readers use the folder at once.
	pastTurns = 4
	// After pastTimeout a reader leaves the disk, which may hang, and asks a sealer.
	pastTimeout = line.MaxWait + 500*time.Millisecond
	// maxPastRest is the time between two steps of the work.
	maxPastRest = time.Second
	// MostUnstoredEpochs is how many epochs a node may have in memory alone, if nothing has needed them.
	MostUnstoredEpochs = 64
	// RunBytes is the size from which epochs are written without waiting for more.
	RunBytes = 256 << 10
	// recordedCutBytes is about what an epoch's record has for each shard.
	recordedCutBytes = 400
	// pastStepFiles bounds the files of each kind that one call of KeepPast checks or writes.
	pastStepFiles = 64
	maxDoubts     = 1024
	doubtedFile   = -1
)

var errPastSlow = errors.New("the disk is slow")

// A pastName names a file: a tile of the root log, with headerLevel the headers under one, or with epochLevel
// the records of an epoch and of so many more after it.
type pastName struct {
	level        int
	number, more uint64
}

func epochName(epoch uint64) pastName { return pastName{level: epochLevel, number: epoch} }

const headerLevel, epochLevel = -1, -2

func (n pastName) has(epoch uint64) bool { return epoch >= n.number && epoch-n.number <= n.more }

func (n pastName) String() string {
	switch n.level {
	case epochLevel:
		if n.more > 0 {
			return fmt.Sprint("epoch.", n.number, "+", n.more)
		}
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
		_, _ = fmt.Sscanf(text, "epoch.%d+%d", &n.number, &n.more) // Any other text fails the comparison.
	}
	return n, n.String() == text && n.more < MostUnstoredEpochs
}

type past struct {
	line *line.Line
	due  chan struct{} // has a value if KeepPast is not to wait
	// termsBytes is the size of the terms in the last record that was made. The WAL has none of those.
	termsBytes atomic.Uint64

	mu      sync.Mutex
	doubted map[pastName]bool
	fetched map[uint64]*epochRecord // by Cuts, and not yet written
	// recalled has the WAL's epochs, until they are known to be in files.
	recalled map[uint64]*epochRecord
	// runs has the file of each epoch that shares one, and is nil until the folder is listed. An epoch's own file goes before that.
	runs      map[uint64]pastName
	keptEpoch uint64 // the newest as of the last KeepPast

	// The rest belongs to KeepPast. files has every file of the folder, and how much of it
	// is known to be right: so many hashes or headers, or 1 for an epoch. Or it has doubtedFile.
	files        map[pastName]int
	credit       time.Duration // for requests to the sealers
	headersFirst bool
	// unfinished says that the last step left work that needs no credit, and asks that some waits for credit.
	unfinished, asks bool
}

func newPast() *past {
	return &past{
		line: line.New(pastTurns), unfinished: true, due: make(chan struct{}, 1),
		doubted: map[pastName]bool{}, fetched: map[uint64]*epochRecord{},
	}
}

// KeepPastSoon ends the wait of AwaitPast, since the WAL is about to lose its notices, or the sealers may have stopped.
func (s *Service) KeepPastSoon() { s.past.hurry() }

func (p *past) hurry() {
	select {
	case p.due <- struct{}{}:
	default:
	}
}

// notePublished has the new epochs written once they are many or large, or memory is about to forget them.
func (s *Service) notePublished(v *view) {
	p := s.past
	p.mu.Lock()
	defer p.mu.Unlock()
	unkept := v.epoch - min(v.epoch, p.keptEpoch)
	if unkept >= min(MostUnstoredEpochs, uint64(len(v.epochs)-1)) || unkept*(uint64(len(v.holdings))*recordedCutBytes+p.termsBytes.Load()) >= RunBytes || v.hearsay {
		p.hurry()
	}
}

// AwaitPast waits for the rest that KeepPast has asked for, and then until that has something to do. It has the
// same caller, and reports false once ctx has ended.
func (s *Service) AwaitPast(ctx context.Context, rest time.Duration) bool {
	p := s.past
	if !wait.For(ctx, rest) || p.unfinished {
		return ctx.Err() == nil
	}
	from, credited := s.cfg.Now(), ctx
	if p.asks {
		var cancel func()
		credited, cancel = context.WithTimeout(ctx, -p.credit)
		defer cancel()
	}
	select {
	case <-p.due:
	case <-credited.Done():
	}
	p.credit += s.cfg.Now().Sub(from)
	return ctx.Err() == nil
}

// KeepPast writes the newest epochs to disk, deletes what is no longer needed, and fetches
// some of what the node has missed. It returns the least time until the next call, and what the disk
// refused. Calls must not overlap. No reader waits for it.
func (s *Service) KeepPast() (rest time.Duration, err error) {
	p, v := s.past, s.view.Load()
	p.unfinished, p.asks = v.empty() || v.hearsay, false
	defer func() { p.unfinished = p.unfinished || err != nil }()
	s.keepMapFile()
	if rest = min(maxPastRest, s.cfg.Settings.EpochInterval); v.empty() {
		return rest, nil
	}
	if p.files == nil {
		if p.files, err = s.listPast(); err != nil {
			return rest, err
		}
	}
	p.credit = min(p.credit, 0) + rest
	tiles := wantedTiles(v, s.key.Load().Lost(), cmp.Or(s.cfg.LogEpochs, defaultLogEpochs))
	for name := range p.files {
		if name.level == epochLevel && !v.provesAny(name) || name.level != epochLevel && !tiles.has(name) {
			if e := s.cfg.FS.Remove(s.pastPath(name)); e == nil || errors.Is(e, fs.ErrNotExist) {
				delete(p.files, name)
				p.forgetFile(name)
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
	if s.past.asks = true; s.past.credit <= 0 {
		return false
	}
	s.past.credit -= gap * time.Duration(s.nodeCount())
	return true
}

// nodeCount is about how many nodes there are.
func (s *Service) nodeCount() int {
	if o := s.directory.newest.Load(); o != nil {
		return o.peers
	}
	return s.cfg.Self.Number()
}

func (s *Service) pastPath(name pastName) string { return s.cfg.FS.PathJoin(s.cfg.Dir, name.String()) }

func (s *Service) listPast() (map[pastName]int, error) {
	if err := durable.MakeDir(s.cfg.FS, s.cfg.Dir); err != nil {
		return nil, err
	}
	names, err := s.pastNames()
	if err != nil {
		return nil, err
	}
	files := map[pastName]int{}
	for _, name := range names {
		files[name] = 0
	}
	s.past.noteRuns(names, true)
	return files, nil
}

func (s *Service) pastNames() (names []pastName, _ error) {
	texts, err := s.cfg.FS.List(s.cfg.Dir)
	for _, text := range slices.Sorted(slices.Values(texts)) {
		if name, ok := parsePastName(text); ok {
			names = append(names, name)
		}
	}
	return names, err
}

// noteRuns takes a listing of the folder. A reader's does not replace that of KeepPast.
func (p *past) noteRuns(names []pastName, replace bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.runs != nil && !replace {
		return
	}
	p.runs = map[uint64]pastName{}
	for _, name := range names {
		for i := uint64(0); name.more > 0 && i <= name.more; i++ {
			p.runs[name.number+i] = name
		}
	}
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
	}
	return err
}

// forgetFile is told of a file that is gone.
func (p *past) forgetFile(name pastName) {
	if name.level != epochLevel {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.runs, func(_ uint64, run pastName) bool { return run == name })
}

// doubt tells KeepPast that a reader has missed a file, or found it wrong.
func (p *past) doubt(name pastName) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.doubted) < maxDoubts {
		p.doubted[name] = true
	}
	p.hurry()
}

func (p *past) takeDoubts() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for name := range p.doubted {
		_, inRun := p.runs[name.number]
		if _, ok := p.files[name]; ok || inRun && name.level == epochLevel {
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
		permit := line.Permit{Gate: s.cfg.Gate, Low: true}
		if err = permit.Enter(s.past.line); err == nil {
			defer permit.Leave()
			value, err = read()
		}
	}) {
		return none, errPastSlow
	}
	return value, err
}
