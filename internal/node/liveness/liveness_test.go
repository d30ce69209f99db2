package liveness

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const beat = machine.Beat

// A run is one peer, and the time.
type run struct {
	Peer
	now time.Duration
}

// pulses sends some, each so long after the last. The recent epoch is 1.
func (r *run) pulses(count int, gap time.Duration, pulse wire.Pulse) {
	for range count {
		r.now += gap
		pulse.Boot, pulse.Count, pulse.Next = 1, r.Pulse.Count+1, beat
		r.Hear(r.now)
		r.TakePulse(&pulse, 1, r.now)
	}
}

func TestHowLongAPeerHasLeft(t *testing.T) {
	well := wire.Pulse{Epoch: 1}
	late := func(r *run) { r.pulses(1, beat, well); r.now += beat + time.Second; r.Hear(r.now) }
	for name, tc := range map[string]struct {
		story func(r *run)
		want  time.Duration
	}{
		"never heard":        {func(*run) {}, Silence},
		"punctual":           {func(r *run) { r.pulses(9, beat, well) }, beat + pulseGrace},
		"a little late":      {func(r *run) { r.pulses(1, beat, well); r.now += beat + time.Second/2; r.Hear(r.now) }, beat + pulseGrace + time.Second},
		"once late":          {late, beat + pulseGrace + 2*time.Second},
		"late, and given up": {func(r *run) { late(r); new(Peer).GiveUp(&r.Peer) }, beat + pulseGrace},
		"stuck":              {func(r *run) { r.pulses(int(maxUnwell/beat), beat, wire.Pulse{Epoch: 1, Stuck: true}) }, maxUnwell % beat},
		"epochs behind":      {func(r *run) { r.pulses(int(maxUnwell/beat), beat, wire.Pulse{}) }, maxUnwell % beat},
		"this one paused":    {func(r *run) { r.pulses(1, beat, well); r.now += time.Hour; r.Excuse(time.Hour, r.now) }, beat + pulseGrace},
	} {
		r := &run{Peer: Meet(0)}
		if tc.story(r); r.Deadline()-r.now != tc.want {
			t.Errorf("%s: it has %v left, want %v", name, r.Deadline()-r.now, tc.want)
		}
	}
}

func TestOneThatGaveUpALivingPeerIsDoubtedForAWhile(t *testing.T) {
	var liar Peer
	r := &run{Peer: Meet(0)}
	r.pulses(1, beat, wire.Pulse{Epoch: 1})
	liar.GiveUp(&r.Peer)
	r.pulses(1, beat, wire.Pulse{Epoch: 1})
	if soon, later := liar.MayGiveUp(&r.Peer, r.now), liar.MayGiveUp(&r.Peer, r.now+doubtMemory); soon || !later {
		t.Errorf("it is believed at once: %v, and later: %v; want only later", soon, later)
	}
}

// No grace would have covered it, and more would only slow the next failover. The sealers' budget deals with such peers.
func TestAnOutageEarnsNoPatienceAndItsObserverNoDoubt(t *testing.T) {
	var observer Peer
	r := &run{Peer: Meet(0)}
	r.pulses(1, beat, wire.Pulse{Epoch: 1})
	observer.GiveUp(&r.Peer)
	r.pulses(1, beat+maxPulseGrace, wire.Pulse{Epoch: 1})
	if left, believed := r.Deadline()-r.now, observer.MayGiveUp(&r.Peer, r.now); left != beat+pulseGrace || !believed {
		t.Errorf("it has %v left, and its observer is believed: %v", left, believed)
	}
}
