package cores

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A node counts as behind for behindGaps after its usual delay was over behindPercent of a gap, or that of one gap over two.
const behindGaps, behindPercent = 8, 125

// A Delay measures how long the node takes over the work for one seal. That is the length of its round, and the longest that a
// batch then waited for a core, for its check or for the disk. Neither would do alone: a round takes its shards at the pace
// of the node, so a full node may have no queue, and one that leads nothing has no round. See journal/one-delay.md.
type Delay struct {
	env machine.Env
	gap time.Duration

	since       time.Duration    // when this gap began
	round, wait time.Duration    // the longest in it
	past        [3]time.Duration // of the last gaps, newest first
	behindUntil time.Duration
}

// NewDelay returns the Delay of a node that has done nothing yet.
func NewDelay(env machine.Env, settings *wire.Settings) *Delay {
	return &Delay{env: env, gap: settings.MostDelay()}
}

// Round tells that a round has taken so long, or has so far.
func (d *Delay) Round(took time.Duration) { d.note(&d.round, took) }

// Wait tells that some work for a seal has, with its wait for its turn.
func (d *Delay) Wait(took time.Duration) { d.note(&d.wait, took) }

func (d *Delay) note(longest *time.Duration, took time.Duration) {
	if d.env.Now()-d.since > d.gap*3/2 {
		d.endGap()
	}
	if *longest = max(*longest, took); d.round+d.wait > 2*d.gap || d.Usual() > d.gap*behindPercent/100 {
		d.behindUntil = d.env.Now() + behindGaps*d.gap
	}
}

// Sealed lines the gaps up with the seals, so that each report has a whole one that is new.
func (d *Delay) Sealed() {
	if d.env.Now()-d.since > d.gap/2 {
		d.endGap()
	}
}

func (d *Delay) endGap() {
	d.past = [...]time.Duration{d.round + d.wait, d.past[0], d.past[1]}
	d.since, d.round, d.wait = d.env.Now(), 0, 0
}

// Usual returns the median of the last three gaps, so that one stall counts for nothing and two do.
func (d *Delay) Usual() time.Duration {
	sorted := d.past
	slices.Sort(sorted[:])
	return sorted[1]
}

// Behind reports whether the node has lately needed far more than a gap for the work of one.
func (d *Delay) Behind() bool { return d.env.Now() < d.behindUntil }

// Timing returns the node's Env, with each job counted as a Wait.
func (d *Delay) Timing() machine.Env { return timing{d.env, d} }

type timing struct {
	machine.Env
	delay *Delay
}

func (t timing) Go(class machine.Class, work, done func()) {
	began := t.Now()
	t.Env.Go(class, work, func() {
		t.delay.Wait(t.Now() - began)
		done()
	})
}
