package reads

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// This file bounds the reads that work at once, and so their memory. A read waits in a line for a
// turn, works, and gives the turn back. It holds none while it waits for an epoch,
// a sealer or its client, so none of those can keep other readers out.

const (
	// turnsPerCore keeps the cores busy while some reads wait for the disk.
	turnsPerCore = 4
	// turnBytes is about the most that one turn holds: a large value, and its proof.
	turnBytes = 2 << 20
	// strayWait is short, since the reader has the primary to go back to.
	strayWait = 50 * time.Millisecond
)

// lines has one line for each kind of read, so that no kind can starve another.
type lines struct {
	usual *line.Line
	hot   *line.Line // reads of hot shards
	// slow has the reads that take milliseconds. It leaves nearly half of the cores to the rest.
	slow *line.Line
	// stray has those that find no terms on a node that does not lead their shard. They come
	// when the primary is slow, which is often when all nodes are busy, so they get one core.
	stray *line.Line
}

func newLines(cores int, memoryBytes int64) lines {
	turns := max(2, min(turnsPerCore*cores, int(memoryBytes/turnBytes)))
	return lines{
		usual: line.New(turns), hot: line.New(turns), slow: line.New(min(turns, cores/2+1)),
		stray: line.NewWithWait(1, strayWait),
	}
}

// errLow is no overload, since the node's other reads are welcome.
var errLow = errors.New("this node has no time for such a read just now")

// Gate returns Config.Gate.
func (s *Service) Gate() *sched.Gate { return s.cfg.Gate }

// lineOf returns the line for a short read of h, which may be nil.
func (l *lines) lineOf(h *holding) *line.Line {
	if h.isHot() {
		return l.hot
	}
	return l.usual
}

// derivingLine returns the line in which to derive terms of h, which may be nil.
func (s *Service) derivingLine(h *holding) *line.Line {
	if s.backsUp(h) {
		return s.lines.stray
	}
	return s.lines.slow
}

// mustGiveWay reports whether reads of h, or with nil of a cached shard, must call giveWay just now.
func (s *Service) mustGiveWay(h *holding) bool {
	// On a node that leads few shards, all are hot in an overload. Refusing their reads would only send those to the backups.
	floods := h == nil || h.isHot() && (s.heat.kept.Load() || !s.cfg.Gate.Pressed())
	return s.cfg.Gate.Tight() && floods || s.starvesCaches(h)
}

// starvesCaches reports whether h, which may be nil, has caches for which the node has too little time.
func (s *Service) starvesCaches(h *holding) bool {
	if h == nil {
		return false
	}
	holders := h.holders.Load()
	if wire.SparesMembers(len(holders.Caches), len(holders.Members)) {
		// Reads then come only because the caches are late, and would go ahead of the jobs that those wait for.
		return s.cfg.Cache.Supplying() || s.cfg.Gate.Holding()
	}
	return len(holders.Caches) > 0 && s.cfg.Cache.Behind()
}

// A read gives way to its shard's caches for up to giveWayTime, and looks again after each giveWayStep.
const giveWayTime, giveWayStep = 100 * time.Millisecond, 20 * time.Millisecond

// awaitCaches has a read wait a little while h starves its caches, and reports whether that is over. A member's
// cold read costs as much as sending the page to a cache, which would answer all its readers.
func (s *Service) awaitCaches(h *holding) bool {
	for waited := time.Duration(0); s.starvesCaches(h); waited += giveWayStep {
		if waited == giveWayTime {
			return false
		}
		s.cfg.Cache.Sleep(giveWayStep)
	}
	return true
}

// giveWay has a read wait for what the others leave of their share, if that is tight. It may take t out of its line.
func (s *Service) giveWay(t *line.Permit) error {
	if t.Low || !s.cfg.Gate.Tight() {
		return nil
	}
	if t.Leave(); !s.cfg.Gate.EnterLow() {
		return errLow
	}
	t.Low = true
	return nil
}
