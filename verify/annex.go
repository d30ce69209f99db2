package verify

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
)

const annexVersion = 1

// MaxAnnexBytes bounds an encoded Annex.
const MaxAnnexBytes = 8 << 20

// An Annex holds the lists that a [Statement] names by their hash. It changes
// seldom, so that whoever has it need not fetch it for each statement.
type Annex struct {
	// EpochInterval is the length of a beat. It is zero until the registry has had an archive or a retention.
	EpochInterval time.Duration
	// Retention is for how long the archives keep an epoch. Shorter has the earlier
	// retentions, oldest first, that were shorter than each later one.
	Retention time.Duration
	Shorter   []PastRetention
	// Leased are the archived epochs that do not expire for now, because operators are exporting them.
	Leased []Run
	// Lessors names those that archives ask for their leases. Only servers read it.
	Lessors []byte
	// Archived cuts all keys into pieces, in order. It is empty if the registry has no archive.
	Archived []Piece

	// Steps has every step of the clocks after the epoch StepsFrom, by ascending epoch.
	StepsFrom uint64
	Steps     []ClockStep

	// Later is as in a Statement.
	Later []byte
}

// A PastRetention was in force up to an epoch, and was then raised. What it had let expire stays so.
type PastRetention struct {
	For   time.Duration
	Until uint64
}

// A Run is the epochs from First up to End, which is not among them. An End of zero is no bound.
type Run struct{ First, End uint64 }

// A Piece is the keys from Lo up to the next piece's.
type Piece struct {
	Lo []byte
	// Runs ascend, and have the epochs in which some archive has all those keys. They count only
	// from a statement's ArchivedFrom up to its WindowStart, so that they need not change as those move.
	Runs []Run
}

// A ClockStep is a place in the root log where the dates may not show how much time went by.
// Between two of those the dates rise, and keep pace with the sealers' timers.
type ClockStep struct {
	Epoch uint64
	// After is the date of that epoch's root, and Before that of the one before it.
	Before, After time.Time
	// Timed says that a timer ran from the one to the other, and Took is what that counted, in whole milliseconds.
	// None does through a full stop.
	Timed bool
	Took  time.Duration
}

// By returns how much further the dates moved than the timers. Without a timer, that is how far they moved.
func (s *ClockStep) By() time.Duration { return s.After.Sub(s.Before.Add(s.Took)) }

// Bytes encodes a.
func (a *Annex) Bytes() []byte { return codec.Append(nil, a) }

// CheckAnnex parses data, and returns it if it is the annex of s.
func (s *Statement) CheckAnnex(data []byte) (*Annex, error) {
	if len(data) > MaxAnnexBytes || sha256.Sum256(data) != s.Annex {
		return nil, invalid("not the annex of the statement of epoch %d", s.Epoch)
	}
	a := new(Annex)
	if err := codec.Decode(data, a); err != nil {
		return nil, invalid("annex: %w", err)
	}
	return a, nil
}

// NextKept returns the first epoch from the given one on that s, with its annex, does not call gone for the keys
// in [lo, hi). An epoch is gone if it lies before the window, and the archives do not have all those keys among them.
// A pin, or an archive that lacks only other keys, may still prove it, but nobody has to.
func (s *Statement) NextKept(a *Annex, lo, hi []byte, epoch uint64) uint64 {
	if epoch >= s.WindowStart || len(a.Archived) == 0 {
		return max(epoch, s.WindowStart)
	}
	epoch = max(epoch, s.ArchivedFrom)
	for moved := true; moved && epoch < s.WindowStart; {
		moved = false
		for i, piece := range a.Archived {
			if !page.Below(piece.Lo, hi) || i+1 < len(a.Archived) && bytes.Compare(a.Archived[i+1].Lo, lo) <= 0 {
				continue
			}
			next := slices.IndexFunc(piece.Runs, func(r Run) bool { return r.End == 0 || r.End > epoch })
			if next < 0 {
				return s.WindowStart
			} else if first := piece.Runs[next].First; first > epoch {
				epoch, moved = first, true
			}
		}
	}
	return min(epoch, s.WindowStart)
}

// Walk implements codec.Walker.
func (a *Annex) Walk(c *codec.C) {
	c.Version(annexVersion)
	codec.Int(c, &a.EpochInterval)
	codec.Int(c, &a.Retention)
	codec.Each(c, &a.Shorter, func(c *codec.C, r *PastRetention) {
		codec.Int(c, &r.For)
		walkEpoch(c, &r.Until)
	})
	codec.Each(c, &a.Leased, walkRun)
	c.Bytes(&a.Lessors)
	codec.Each(c, &a.Archived, func(c *codec.C, p *Piece) {
		c.Bytes(&p.Lo)
		codec.Each(c, &p.Runs, walkRun)
	})
	walkEpoch(c, &a.StepsFrom)
	codec.List(c, &a.Steps)
	c.Bytes(&a.Later)
}

// Walk implements codec.Walker.
func (s *ClockStep) Walk(c *codec.C) {
	walkEpoch(c, &s.Epoch)
	walkTime(c, &s.Before)
	walkTime(c, &s.After)
	if c.Bool(&s.Timed); !s.Timed {
		return
	}
	millis := uint64(s.Took.Milliseconds())
	if codec.Uint(c, &millis); millis > uint64(math.MaxInt64/time.Millisecond) {
		c.Fail("duration out of range")
	} else if c.Decoding() {
		s.Took = time.Duration(millis) * time.Millisecond
	}
}

func walkTime(c *codec.C, t *time.Time) {
	millis := uint64(t.UnixMilli())
	if codec.Uint(c, &millis); millis > maxLogSize {
		c.Fail("time out of range")
	} else if c.Decoding() {
		*t = time.UnixMilli(int64(millis)).UTC()
	}
}

func walkRun(c *codec.C, r *Run) {
	walkEpoch(c, &r.First)
	walkEpoch(c, &r.End)
}

func walkEpoch(c *codec.C, epoch *uint64) {
	if codec.Uint(c, epoch); *epoch > maxLogSize {
		c.Fail("epoch out of range")
	}
}
