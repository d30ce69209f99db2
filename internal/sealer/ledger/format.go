package ledger

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file takes a ledger from one format to the next.
//
// A log may hold entries that an earlier release wrote, and that some sealer has yet to apply. They must give the state
// that they gave then, so each rule that has changed goes by State.Format. The first entry that is written in format 6
// raises that, at the same place in every sealer's log. A later format is raised by an amendment, when it is finalized.

// enter comes before each entry, and is told the format in which that was written.
func (l *Ledger) enter(written release.Format) {
	if written >= release.Six && l.Format < release.Six {
		l.enterSix()
	}
}

// enterSix converts the state of any earlier format. It may depend on nothing but that state.
func (l *Ledger) enterSix() {
	l.Format = release.Six
	l.convertArchives()
	l.convertMirrors()
	l.beginStating()
	l.forgetUnstoredDates()
}

// listed returns a shard's holders and its caches. Before format 6 those were mirrors, which had a copy.
func (l *Ledger) listed(s *Shard) (holders, caches []wire.Peer) {
	if l.Format < release.Six {
		return slices.Concat(s.Holders(), s.Caches), nil
	}
	return s.Holders(), s.Caches
}

// convertMirrors makes each mirror a cache. It then deletes its copy, as that of any shard that has left it.
func (l *Ledger) convertMirrors() {
	for _, s := range l.Shards {
		if s != nil && len(s.Caches) > 0 {
			l.list(s, nil)
		}
	}
}
