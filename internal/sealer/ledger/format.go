package ledger

import "github.com/shardroot/shardroot/internal/format/release"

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
	l.beginStating()
	l.forgetUnstoredDates()
}
