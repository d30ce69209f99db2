package proposer_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/cadence"
	"github.com/shardroot/shardroot/internal/sealer/clock"
	"github.com/shardroot/shardroot/internal/sealer/failover"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sealer/proposer"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

// A scene is a leading Proposer, and stands in for its log, its schedule and failover.
type scene struct {
	*ledgertest.Registry
	*machinetest.Env
	p        *proposer.Proposer
	entries  []*ledger.Entry // that were proposed
	due      cadence.Kind
	dueAt    time.Duration
	turns    *wire.Turns // the last that were sent
	barred   bool
	choosing func() // unless nil, is called as a choice begins
}

func (s *scene) Leading() uint64            { return 1 }
func (s *scene) ProposeAhead(e []byte) bool { return s.Propose(e) }
func (s *scene) Propose(data []byte) bool {
	s.entries = append(s.entries, new(ledger.Entry))
	return codec.Decode(data, s.entries[len(s.entries)-1]) == nil
}

func (s *scene) Outlook(time.Duration) cadence.Outlook {
	return cadence.Outlook{Due: s.due, BeatAt: s.dueAt, NextAt: s.dueAt}
}
func (s *scene) TookOver(time.Duration)                  {}
func (s *scene) Tried(cadence.Kind, bool, time.Duration) {}
func (s *scene) Sealed(bool, bool, time.Duration)        {}
func (s *scene) Granting(*ledger.Shard, time.Duration) bool {
	if s.choosing != nil {
		s.choosing()
	}
	return false
}

func (s *scene) HandBacks(*ledger.Seal, failover.Attester, int, time.Duration) []ledger.Change {
	return nil
}

func (s *scene) Wall() time.Time { return time.UnixMilli(1 << 40).Add(s.Time) }

func newScene(t *testing.T) *scene {
	s := &scene{Registry: ledgertest.New(t), Env: &machinetest.Env{Time: time.Minute}, dueAt: time.Hour}
	alone := clock.New(s)
	for _, known := alone.Now(); !known; _, known = alone.Now() {
		s.Time += clock.CheckInInterval // A clock first holds to its time for a while.
	}
	s.p = proposer.New(s.Env, proposer.Config{
		Settings: &s.Settings, Shards: len(s.Shards), PoolBytes: 1 << 20, OfferBytes: 1 << 26, Checker: s.Setup.Checker, Cadence: s, Failover: s,
		Complete: func(*ledger.Seal) {}, ReviewHold: func(*ledger.State) map[wire.Peer]bool { return nil },
		SendToNode: func(_ wire.Peer, m wire.ForNode) { s.turns, _ = m.(*wire.Turns) },
		Health:     health.NewTracker(s.Now, ledgertest.Interval), Clock: alone, Barred: func(uint64) bool { return s.barred },
	})
	s.p.Attach(s)
	s.p.Follow(s.Ledger)
	return s
}

// attest has some nodes attest a shard's next batch, with a commitment that is true of the shard termsOf.
func (s *scene) attest(shard, termsOf uint32, nodes ...wire.Peer) {
	for _, node := range nodes {
		a := wire.Attestation{Shard: shard, Generation: 1, Head: wire.Position{Seq: 1}, Commitment: wire.Commitment(s.Commitments[termsOf])}
		s.p.HearReport(s.Node(node), &wire.Report{Attestations: []wire.Attestation{a}})
	}
}

// tick returns the seal that is proposed while a kind is due, or nil.
func (s *scene) tick(due cadence.Kind) *ledger.Seal {
	if s.due, s.entries = due, nil; s.p.Flush() {
		s.p.Pace()
	}
	if s.Run(); len(s.entries) == 0 {
		return nil
	}
	return s.entries[0].Seal
}

func TestASealHasOnlyCheckedCutsOfThePrimaryAndABackup(t *testing.T) {
	for name, c := range map[string]struct {
		termsOf uint32
		nodes   []wire.Peer
		want    int
	}{
		"primary and backup":    {0, []wire.Peer{1, 2}, 1},
		"the primary twice":     {0, []wire.Peer{1, 1}, 0},
		"both backups":          {0, []wire.Peer{2, 3}, 0},
		"primary and stranger":  {0, []wire.Peer{1, 4}, 0},
		"another shard's terms": {1, []wire.Peer{1, 2}, 0},
	} {
		s := newScene(t)
		s.attest(0, c.termsOf, c.nodes...)
		if seal := s.tick(cadence.Beat); seal == nil || len(seal.Cuts) != c.want {
			t.Errorf("%s: the seal is %+v, want %d cuts", name, seal, c.want)
		}
	}
}

func TestItSealsOnlyWhenTheCadenceSaysAndOneEpochAtATime(t *testing.T) {
	s := newScene(t)
	if s.tick(cadence.Offbeat) != nil {
		t.Error("it seals an offbeat without cuts")
	}
	if s.attest(0, 0, 1, 2); s.tick(cadence.None) != nil {
		t.Error("it seals when nothing is due")
	}
	if s.barred = true; s.tick(cadence.Beat) != nil {
		t.Error("it seals on a log that lacks a signed root")
	}
	s.barred = false
	first := s.tick(cadence.Offbeat)
	if first == nil || !first.Interim || s.tick(cadence.Beat) != nil {
		t.Fatalf("the offbeat is %+v, want an interim one that the next waits for", first)
	}
	effects := s.Apply(&ledger.Entry{Seal: first})
	s.p.Follow(s.Ledger)
	s.p.Applied(first, effects.Sealed)
	if next := s.tick(cadence.Beat); next == nil || next.Epoch != 2 || next.Interim || len(next.Cuts) != 0 {
		t.Errorf("the next seal is %+v, want epoch 2 without the cut that is sealed", next)
	}
}

func TestT6NothingThatCouldUnfitACutIsProposedWhileItsTransactionsAreChosen(t *testing.T) {
	s := newScene(t)
	m := wire.Commitment(s.Commitments[0])
	o := &wire.Offers{Epoch: 1, All: m, List: []wire.Offer{{Here: 1, Total: 1}}}
	o.Hash = o.Sum()
	for _, node := range []wire.Peer{1, 2} {
		a := wire.Attestation{Generation: 1, Head: wire.Position{Seq: 1}, Commitment: m, Offers: o}
		s.p.HearReport(s.Node(node), &wire.Report{Attestations: []wire.Attestation{a}})
	}
	s.choosing = func() {
		s.choosing = nil
		s.Post(func() {
			s.p.Queue(failover.Work{Grants: []ledger.Grant{{Shard: 1}}})
			s.p.Flush()
		})
	}
	seal := s.tick(cadence.Beat)
	if seal == nil || seal.Cuts[0].Second == nil {
		t.Fatalf("the first entry is %+v, want the seal with its transaction", s.entries[0])
	}
	if s.p.Flush(); len(s.entries) != 2 || len(s.entries[1].Grants) != 1 {
		t.Errorf("%d entries were proposed, want the seal and then the grant", len(s.entries))
	}
}

func TestT11ALateLeaderShedsWhatATimelyOneTakes(t *testing.T) {
	for _, late := range []bool{false, true} {
		s, backlog := newScene(t), &wire.Backlog{Room: wire.MaxBacklog, Parts: make([]wire.WaitingPart, 16_000)}
		for i := range backlog.Parts {
			backlog.Parts[i] = wire.WaitingPart{Here: 1, Total: 1, Work: 1, Places: 1}
			binary.BigEndian.PutUint16(backlog.Parts[i].Fingerprint[:], uint16(i))
		}
		if s.dueAt = s.Time; late {
			s.dueAt -= s.Settings.SealGap() / 3
		}
		for _, want := range []bool{false, late} {
			s.p.HearReport(s.Node(s.Shards[0].Primary), &wire.Report{Backlog: backlog})
			seal := s.tick(cadence.Beat)
			if (s.turns.Shed > 0) != want {
				t.Errorf("with late=%t, it sheds %d of %d in epoch %d", late, s.turns.Shed, wire.ShedParts, seal.Epoch)
			}
			effects := s.Apply(&ledger.Entry{Seal: seal})
			s.p.Follow(s.Ledger)
			s.p.Applied(seal, effects.Sealed)
		}
	}
}
