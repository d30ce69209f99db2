// Package quorum counts what the keepers have told one boot of a sealer. It does no I/O.
//
// The keepers are the nodes of a committee, and the sealers themselves. Whatever keeps an entry shares two or more
// of them, on different machines, with whatever lets a group be founded:
//
//	kept:    a keeping quorum of the committee, or enough of it to meet each founding quorum and every sealer
//	founded: a founding quorum of the committee, and a majority of the sealers
//
// A keeper that is emptied or named as lost is known to have forgotten, and so never answers for a silent one.
package quorum

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/logfile"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

const (
	// patience is how long a keeping quorum is waited for, where fewer would do.
	patience = 500 * time.Millisecond
	// lostSilence is how long a keeper that is named as lost must fail to answer, before it counts as agreeing.
	lostSilence = time.Second
	// forgetAfter is when the silence of a keeper that is no longer asked stops being held against it.
	forgetAfter = 5 * time.Minute
)

// A Record is what one keeper has said. Its promise and mark are the highest that it has shown.
type Record struct {
	Promise wire.Ballot
	Mark    wire.LogMark
	// Root is the newest signed root that it last showed, which nobody has checked.
	Root []byte
	// Surveyed says that it has answered a survey or a prepare, last at SurveyedAt.
	Surveyed   bool
	SurveyedAt time.Duration

	trail              wire.Trail // of Mark
	remembers          bool       // its last answer had a mark, and did not call it emptied
	promised           bool       // its last answer had a promise
	unchecked          bool       // its last answer had a mark that this sealer could not believe
	owes               bool       // it has not answered since owesSince
	owesSince, askedAt time.Duration
}

// A Tracker takes answers whose signatures have been checked. Each of its calls gives the time.
type Tracker struct {
	sealers []wire.Peer
	records map[wire.Peer]*Record
	asked   []wire.Peer                 // the keys of records
	lost    map[wire.Peer]time.Duration // until when

	promise wire.Ballot
	mark    wire.LogMark // the highest of told and the records'
	told    wire.LogMark
}

// New returns a Tracker that has heard nothing. lost are those that the operator has called gone for good.
func New(sealers, lost []wire.Peer) *Tracker {
	t := &Tracker{sealers: sealers, records: map[wire.Peer]*Record{}, lost: map[wire.Peer]time.Duration{}}
	t.NameLost(lost, math.MaxInt64)
	return t
}

// Sealers returns the sealers, by seat.
func (t *Tracker) Sealers() []wire.Peer { return t.sealers }

// SetSealers takes the sealers after a seat has been added.
func (t *Tracker) SetSealers(sealers []wire.Peer) { t.sealers = sealers }

// NameLost takes an operator's word that some are gone for good, until the given time.
func (t *Tracker) NameLost(lost []wire.Peer, until time.Duration) {
	for _, p := range lost {
		t.lost[p] = max(t.lost[p], until)
	}
}

// NamedLost reports whether an operator has called p gone for good.
func (t *Tracker) NamedLost(p wire.Peer, now time.Duration) bool { return now < t.lost[p] }

// Asked notes that a request was sent to a keeper.
func (t *Tracker) Asked(p wire.Peer, now time.Duration) {
	r := t.records[p]
	if r == nil {
		r = new(Record)
		t.records[p], t.asked = r, append(t.asked, p)
	}
	if !r.owes || now-r.askedAt > forgetAfter {
		r.owes, r.owesSince = true, now
	}
	r.askedAt = now
}

// Expects reports whether p has been asked anything. Another's answer is not worth checking.
func (t *Tracker) Expects(p wire.Peer) bool { return t.records[p] != nil }

// Hear takes the answer of a keeper that it Expects.
func (t *Tracker) Hear(from wire.Peer, a *wire.KeeperAnswer, now time.Duration) {
	r := t.records[from]
	r.owes, r.unchecked = false, false
	r.remembers, r.promised = a.Mark.Index != 0 && !a.Emptied, a.Promise() != wire.Ballot{}
	if r.Promise.Less(a.Promise()) {
		r.Promise = a.Promise()
	}
	if r.Mark.Less(a.Mark.LogMark) {
		r.Mark, r.trail = a.Mark.LogMark, a.Trail
	}
	if a.Round != 0 {
		r.Root, r.Surveyed, r.SurveyedAt = bytes.Clone(a.Root), true, now
	}
	t.raise(r.Promise, r.Mark)
}

// Doubt takes an answer whose signatures prove nothing here. The keeper may lie, or know later sealers than this
// one does. So it agrees to nothing, and its Silence grows, but it is not gone.
func (t *Tracker) Doubt(from wire.Peer) { t.records[from].unchecked = true }

// See takes a sealer's word that a ballot was prepared, and that an entry is kept.
func (t *Tracker) See(promise wire.Ballot, kept wire.LogMark) {
	t.told = higher(t.told, kept)
	t.raise(promise, kept)
}

func higher(a, b wire.LogMark) wire.LogMark {
	if a.Less(b) {
		return b
	}
	return a
}

func (t *Tracker) raise(promise wire.Ballot, mark wire.LogMark) {
	t.mark = higher(t.mark, mark)
	t.promise = slices.MaxFunc([]wire.Ballot{t.promise, promise, mark.Ballot}, wire.Ballot.Compare)
}

// Highest returns the highest ballot and mark that have been seen.
func (t *Tracker) Highest() (wire.Ballot, wire.LogMark) { return t.promise, t.mark }

// Refute forgets the marks that contradict an entry which is kept. They never will be.
func (t *Tracker) Refute(kept wire.LogMark) {
	t.revise(func(r *Record) {
		if r.trail.Contradicts(r.Mark, kept) {
			r.Mark, r.trail = wire.LogMark{}, ""
		}
	})
}

// Disown forgets the marks of groups that should never have been founded. They may
// have replaced true ones, so a keeper that shows one counts as emptied.
func (t *Tracker) Disown(isFalse func(wire.LogMark) bool) {
	if isFalse(t.told) {
		t.told = wire.LogMark{}
	}
	t.revise(func(r *Record) {
		if isFalse(r.Mark) {
			r.Mark, r.trail, r.remembers = wire.LogMark{}, "", false
		}
	})
}

// revise lets change lower the mark of each record, and finds the highest anew.
func (t *Tracker) revise(change func(*Record)) {
	t.mark = t.told
	for _, p := range t.asked {
		change(t.records[p])
		t.mark = higher(t.mark, t.records[p].Mark)
	}
}

// Stray returns the lowest of a group's marks past an index that a log lacks, or zero.
func (t *Tracker) Stray(group wire.Ballot, past uint64, has func(wire.LogMark) bool) (stray wire.LogMark) {
	try := func(m wire.LogMark) {
		if m.Ballot == group && m.Index > past && (stray.Index == 0 || m.Index < stray.Index) && !has(m) {
			stray = m
		}
	}
	try(t.told)
	for _, p := range t.asked {
		try(t.records[p].Mark)
	}
	return stray
}

// Record returns what p has said.
func (t *Tracker) Record(p wire.Peer) Record {
	if r := t.records[p]; r != nil {
		return *r
	}
	return Record{}
}

// Silence returns for how long p has left requests unanswered.
func (t *Tracker) Silence(p wire.Peer, now time.Duration) time.Duration {
	if r := t.Record(p); r.owes && now-r.askedAt <= forgetAfter {
		return now - r.owesSince
	}
	return 0
}

// Excused reports whether p is a node that counts as agreeing to everything (rule 11). A name that
// was given in error, or left in a unit file, thus weakens nothing while that node answers.
func (t *Tracker) Excused(p wire.Peer, now time.Duration) bool {
	return !p.IsSealer() && t.NamedLost(p, now) && !t.Record(p).unchecked && t.Silence(p, now) >= lostSilence
}

// A Lack says how many more must agree at the least, and who could. It is zero if enough have.
type Lack struct {
	Short int
	Among []wire.Peer
	// Doubted are those among them that answer, with marks that cannot be checked.
	Doubted []wire.Peer
	// Forgetful are those that agree, and would be enough if they were not emptied or named as lost.
	Forgetful []wire.Peer
}

// Marked reports whether p has shown a mark of m's group, at or past m.
func (t *Tracker) Marked(p wire.Peer, m wire.LogMark) bool {
	own := t.Record(p).Mark
	return own.Ballot == m.Ballot && own.Index >= m.Index
}

// ToKeep returns what m lacks to be kept, given the committee that the log up to m names.
func (t *Tracker) ToKeep(c keeper.Committee, m wire.LogMark, now time.Duration) Lack {
	marked := func(p wire.Peer) bool { return t.Marked(p, m) }
	// The second way bears fewer lost disks, so it is taken only when the first is closed.
	mayMark := func(p wire.Peer) bool { return marked(p) || t.Silence(p, now) < patience }
	if c.Has(c.Meeting, marked) && len(t.failing(marked)) == 0 && !c.Has(c.Keeping, mayMark) {
		return Lack{}
	}
	return t.ToKeepOnNodes(c, m, now)
}

// ToKeepOnNodes is ToKeep without the help of the sealers' marks.
func (t *Tracker) ToKeepOnNodes(c keeper.Committee, m wire.LogMark, now time.Duration) Lack {
	return t.lack(c, c.Keeping, func(p wire.Peer) bool { return t.Marked(p, m) }, now)
}

// ToFound returns what the keepers that agree lack for a founding: first of the committee, and then of the sealers.
func (t *Tracker) ToFound(c keeper.Committee, agrees func(Record) bool, now time.Duration) Lack {
	agreed := func(p wire.Peer) bool { return agrees(t.Record(p)) }
	if lack := t.lack(c, keeper.Founding, agreed, now); lack.Short > 0 {
		return lack
	}
	failing := t.failing(agreed)
	if short := keeper.Majority(len(t.sealers)) - (len(t.sealers) - len(failing)); short > 0 {
		return Lack{Short: short, Among: failing}
	}
	return Lack{}
}

// ToRecall returns the silent keepers that may be the last to know of an entry, if a quorum of the given kind has kept
// one. It is zero once a keeper that remembers agrees in every such quorum, or nobody is left to ask.
func (t *Tracker) ToRecall(c keeper.Committee, kept keeper.Quorum, agrees func(Record) bool, now time.Duration) Lack {
	for _, keepers := range [][]wire.Peer{c.Keepers, c.Former} {
		var lack Lack
		for _, p := range keepers {
			switch r := t.Record(p); {
			case !agrees(r) && !t.Excused(p, now):
				lack.Among = append(lack.Among, p)
			case !agrees(r) || t.Emptied(p):
				lack.Forgetful = append(lack.Forgetful, p)
			}
		}
		if lack.Short = min(len(lack.Among), len(lack.Among)+len(lack.Forgetful)+1-kept(len(keepers))); lack.Short > 0 {
			lack.Doubted = t.doubted(lack.Among)
			return lack
		}
	}
	return Lack{}
}

// Emptied reports whether a keeper has visibly lost its marks. Until a first start is over, a promise may be all that it ever had.
func (t *Tracker) Emptied(p wire.Peer) bool {
	r := t.Record(p)
	return !r.remembers && (!r.promised || !logfile.IsFirst(t.mark))
}

func (t *Tracker) lack(c keeper.Committee, need keeper.Quorum, agreed func(wire.Peer) bool, now time.Duration) Lack {
	if len(c.Keepers) == 0 {
		return Lack{Short: 1}
	}
	short, among := c.Lacks(need, func(p wire.Peer) bool { return agreed(p) || t.Excused(p, now) })
	return Lack{Short: short, Among: among, Doubted: t.doubted(among)}
}

func (t *Tracker) doubted(among []wire.Peer) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(among), func(p wire.Peer) bool { return !t.Record(p).unchecked })
}

// failing returns the sealers that have not agreed.
func (t *Tracker) failing(agreed func(wire.Peer) bool) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(t.sealers), agreed)
}
