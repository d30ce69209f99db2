package sim_test

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// This file is the model's part on statements (S1 to S4).

type statementModel struct {
	stated []*ledger.Stated // by epoch; nil for epoch 0
	beats  []uint64         // by epoch, as the model counts them
	// checkedStatements has those whose signatures were found good.
	checkedStatements map[string]bool
	// sealersDrifts has each DriftPercent that a sealer has been given.
	sealersDrifts []int
}

// state adds the statement of the next epoch.
func (c *cluster) state(s *ledger.State) {
	if c.stated == nil {
		c.stated, c.beats, c.checkedStatements = []*ledger.Stated{nil}, []uint64{0}, map[string]bool{}
	}
	now, last, beat := s.Stated(), c.stated[s.Epoch-1], c.beats[s.Epoch-1]
	if !slices.Contains(s.Interims, s.Epoch) {
		beat++
	}
	c.stated, c.beats = append(c.stated, now), append(c.beats, beat)
	settings := &c.genesis.Settings
	switch {
	case now.Epoch != s.Epoch || !now.Time.Equal(s.Header().Time) || now.Checkpoint != s.Checkpoint():
		c.Failf("S1: the statement of epoch %d is not that of its root", s.Epoch)
	case now.Beat != beat || now.JudgedFromBeat != beat-min(beat, settings.JudgedLag()):
		c.Failf("S2: epoch %d has beat %d, and its statement says %d and judges from %d", s.Epoch, beat, now.Beat, now.JudgedFromBeat)
	case c.beats[now.OldestID] != beat-min(beat, settings.IDSeals()):
		c.Failf("S3: in epoch %d, ids are said to live from epoch %d on", s.Epoch, now.OldestID)
	case last != nil && now.WindowStart < last.WindowStart:
		c.Failf("S1: the statement of epoch %d takes back that epoch %d has left the window", s.Epoch, now.WindowStart)
	}
	for _, shard := range s.Shards {
		if shard != nil && shard.AbsorbedEpoch == s.Epoch && shard.IDsEpoch > now.OldestID {
			c.Failf("S3: shard %d is absorbed in epoch %d with the live ids of epoch %d", shard.Shard, s.Epoch, shard.IDsEpoch)
		}
	}
	c.checkSteps(now)
}

// checkSteps requires that dates never fall unlisted, and that right clocks are not said to have stepped.
func (c *cluster) checkSteps(now *ledger.Stated) {
	annex, err := now.CheckAnnex(now.AnnexBytes)
	if err != nil {
		c.Failf("S1: %v", err)
		return
	}
	i := slices.IndexFunc(annex.Steps, func(step verify.ClockStep) bool { return step.Epoch == now.Epoch })
	if i < 0 && now.Time.Before(c.epochs[now.Epoch-1].header.Time) {
		c.Failf("S4: the dates fall in epoch %d, and no step is listed", now.Epoch)
	} else if i >= 0 && annex.Steps[i].Timed && !c.clocksOutvoted && !c.driftExplains(&annex.Steps[i]) {
		c.Failf("S4: most clocks are right, and are said to step by %v in epoch %d", annex.Steps[i].By().Round(time.Millisecond), now.Epoch)
	}
}

// driftExplains reports whether a step is what a sealer's timer that runs too fast or too slow would measure on right clocks.
// That takes a gap between seals of about 20 s.
func (c *cluster) driftExplains(step *verify.ClockStep) bool {
	passed := step.After.Sub(step.Before)
	// A sealer that heard of the last root's date from another knows its age only to within this.
	const hearsay = 500 * time.Millisecond
	return step.By().Abs() >= 2*time.Second && slices.ContainsFunc(c.sealersDrifts, func(percent int) bool {
		return (step.Took - passed*time.Duration(100+percent)/100).Abs() <= hearsay
	})
}

// checkJudged requires that the next epoch seals no batch of which the last statement said that it never would be.
func (c *cluster) checkJudged(b *batch) {
	if b.Commit() != nil || c.epoch() == 0 {
		return
	}
	if from := c.stated[c.epoch()].JudgedFromBeat; b.Judged <= c.epoch() && c.beats[b.Judged] < from {
		c.Failf("S2: batch %d of shard %d was judged in beat %d, and is sealed after a statement that judges from %d", b.Seq, b.Shard, c.beats[b.Judged], from)
	}
}

// checkStatement requires that a notice has its epoch's statement, signed, and a good path for each of its shards.
func (c *cluster) checkStatement(n *wire.Notice) {
	if n.Epoch > c.epoch() {
		return // checkSignedRoot deals with that.
	}
	want := c.stated[n.Epoch]
	if !c.checkedStatements[string(n.Statement)] {
		got, err := c.key.CheckStatement(n.Statement)
		if err != nil || !bytes.Equal(codec.Append(nil, &got.Statement), codec.Append(nil, &want.Statement)) || n.Beat != want.Beat {
			c.Failf("S1: a notice of epoch %d lacks that epoch's signed statement (%v)", n.Epoch, err)
		}
		c.checkedStatements[string(n.Statement)] = true
	}
	paths := n.ShardPaths()
	for i := range n.Shards {
		shard, ok := paths.Of(n.Shards[i].Shard)
		if ok == n.Shards[i].Absorbed() || ok && want.CheckShard(&shard.ShardLeaf, shard.Path) != nil {
			c.Failf("S3: a notice of epoch %d has the wrong path, or none, for shard %d", n.Epoch, n.Shards[i].Shard)
		}
	}
}
