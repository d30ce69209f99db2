// Package outcomes finds out what has become of writes. It follows the sealers' statements, by which
// signatures are dated, and asks nodes for the proofs that a write's own answer did not bring.
package outcomes

import (
	"time"

	"github.com/shardroot/shardroot/verify"
)

const (
	// MostSpans is the furthest that any deadline is set ahead, in spans. Appeals get that much.
	MostSpans = verify.AppealBeats / verify.DeadlineBeats
	// spanTime is how long a span lasts.
	spanTime = 8 * time.Second
	// maxGuessedBeats is how many beats a client assumes to have passed before it asks for a newer statement.
	maxGuessedBeats = 2
	// youngIDSpans is about half the life of a request id, in a registry that is too young to show it.
	youngIDSpans = 8
)

// A Date is what a client knows of the registry's time at one moment. The zero value knows nothing.
type Date struct {
	// These are the newest statement's.
	Epoch, Beat, JudgedFromBeat, OldestID uint64
	// Fresh says that roots are coming. Otherwise nothing should be sent, since no proof would follow.
	Fresh bool
	// At least Passed beats have come since the statement, unless roots have stopped, and at most MayHavePassed.
	Passed, MayHavePassed uint64
	// Leaps counts the statements that have shown the one before to be older than it seemed. A wrong clock can hide that.
	Leaps uint64
}

// Span returns the beats for which a signature is usually good. It is as many as a batch has to be
// sealed in, which makes it eight seconds at any pace of beats.
func (d Date) Span() uint64 { return max(verify.DeadlineBeats, d.Beat-d.JudgedFromBeat) }

func (d Date) beatTime() time.Duration { return spanTime / time.Duration(min(d.Span(), 1<<20)) }

// Deadline returns the beat that is so many spans ahead.
func (d Date) Deadline(spans uint64) uint64 {
	return d.Beat + min(d.Passed, maxGuessedBeats) + spans*d.Span()
}

// Horizon returns a beat that no deadline of an earlier call or process is beyond. It needs a Fresh date.
func (d Date) Horizon() uint64 {
	return d.Beat + d.MayHavePassed + maxGuessedBeats + MostSpans*d.Span()
}

// IsPast reports whether nodes no longer take a signature with that deadline.
func (d Date) IsPast(deadline uint64) bool { return d.Beat > deadline }

// Closes reports whether nothing with that deadline can still be sealed.
func (d Date) Closes(deadline uint64) bool { return d.JudgedFromBeat > deadline }

// Forgets reports whether a request id of that epoch has ended, so that no absence can be proven of it.
func (d Date) Forgets(idEpoch uint64) bool { return idEpoch < d.OldestID }

// IsFarBefore reports whether no client of this registry can have made a request id of that epoch yet. It may be from before a restore.
func (d Date) IsFarBefore(idEpoch uint64) bool {
	return d.Fresh && idEpoch > d.Epoch+MostSpans*d.Span()
}

// IsAging reports whether a request id of that epoch has used half its life. A later deadline might close only after its end.
func (d Date) IsAging(idEpoch uint64) bool {
	if d.OldestID == verify.LogStart(d.Epoch) {
		return idEpoch+youngIDSpans*d.Span() < d.Epoch
	}
	return idEpoch < d.OldestID+(d.Epoch-d.OldestID)/2
}
