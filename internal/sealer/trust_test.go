package sealer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestR17ACutNeedsAgreementOnARecentJudgedEpochAndOnItsIDs(t *testing.T) {
	for name, test := range map[string]struct {
		change func(lag uint64, byPrimary bool, a *wire.Attestation)
		sealed bool
	}{
		"judged just in time":   {func(lag uint64, _ bool, a *wire.Attestation) { a.Judged -= lag }, true},
		"judged too long ago":   {func(lag uint64, _ bool, a *wire.Attestation) { a.Judged -= lag + 1 }, false},
		"a primary's own epoch": {func(_ uint64, byPrimary bool, a *wire.Attestation) { a.Judged += 1000 * oneIf(byPrimary) }, false},
		"a primary's own ids":   {func(_ uint64, byPrimary bool, a *wire.Attestation) { a.IDs[0] = byte(oneIf(byPrimary)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			lag := w.leader().Settings.JudgedLag()
			w.seals(lag + 2)
			for _, n := range w.nodes {
				n.tamper = func(r *wire.Report) {
					if len(r.Attestations) > 0 && r.Attestations[0].Shard == 0 {
						test.change(w.leader().State().EpochsIn(lag), len(r.Attestations[0].Terms) > 0, &r.Attestations[0])
					}
				}
			}
			w.seals(2)
			before := w.shard(0).Cut
			if w.seals(3); (w.shard(0).Cut != before) != test.sealed {
				t.Errorf("the shard went from batch %d to %d", before.Seq, w.shard(0).Cut.Seq)
			}
		})
	}
}

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func TestR17OnlyBothBackupsMakeAPrimaryFaulty(t *testing.T) {
	for name, test := range map[string]struct {
		accuses map[wire.Peer]bool // of those that complain
		faulty  bool
	}{
		"both backups":                   {map[wire.Peer]bool{2: true, 3: true}, true},
		"one, while the other complains": {map[wire.Peer]bool{2: true, 3: false}, false},
		"one, with the primary":          {map[wire.Peer]bool{1: true, 2: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			generation := w.shard(0).Generation
			for id, accuses := range test.accuses {
				n := w.nodes[id-1]
				n.tamper = func(r *wire.Report) {
					r.Complaints = append(r.Complaints, wire.Complaint{Generation: generation, Able: true, Holds: n.shard(0).Cut, Accuses: accuses})
				}
			}
			w.await("a grant", time.Minute, func() bool { return w.shard(0).Generation > generation })
			w.seals(8)
			state := w.leader().State()
			if leads := w.shard(0).Primary == 1; state.IsFaulty(1) != test.faulty || leads == test.faulty || !slices.Contains(w.shard(0).Members, 1) {
				t.Errorf("node 1 is faulty: %v, and leads: %v", state.IsFaulty(1), leads)
			}
			w.leader().Amend(wire.Amendment{Undrain: 1})
			if w.seals(2); w.leader().State().IsFaulty(1) {
				t.Error("the operator cannot forgive it")
			}
		})
	}
}
