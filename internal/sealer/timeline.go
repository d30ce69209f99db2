package sealer

import (
	"context"
	"log/slog"
	"time"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file logs, at the level debug, how long after its date an epoch passed each stage here.

type stage uint8

const (
	foreseen stage = iota
	committed
	built
	shown
	notified
	stages
)

// A timeline has the stages of the newest epoch, by Env.Now. One that it has not passed is zero.
type timeline struct {
	epoch     uint64
	unixMilli int64
	at        [stages]time.Duration
}

// passed notes the first time that the epoch of a state has passed a stage.
func (s *Sealer) passed(state *ledger.State, stage stage) {
	t := &s.timeline
	if state.Epoch > t.epoch {
		*t = timeline{epoch: state.Epoch, unixMilli: state.UnixMilli}
	}
	if state.Epoch < t.epoch || t.at[stage] != 0 {
		return
	}
	if t.at[stage] = s.env.Now(); stage != notified || !s.env.Log().Enabled(context.Background(), slog.LevelDebug) {
		return
	}
	now, _ := s.clock.Estimate()
	datedAt := s.env.Now() - now.Sub(time.UnixMilli(t.unixMilli))
	line := []any{"epoch", t.epoch, "leading", s.proposer.Leading()}
	for i, name := range [stages]string{"foreseen_ms", "committed_ms", "built_ms", "shown_ms", "notified_ms"} {
		if t.at[i] != 0 {
			line = append(line, name, (t.at[i] - datedAt).Milliseconds())
		}
	}
	s.env.Log().Debug("the stages of an epoch at a sealer", line...)
}
