package failover_test

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/failover"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
)

// A scene is an Arbiter whose nodes have all been up for a while.
type scene struct {
	*ledgertest.Registry
	*failover.Arbiter
	tracker *health.Tracker
	now     time.Duration
}

func newScene(t *testing.T) *scene {
	s := &scene{Registry: ledgertest.New(t), now: time.Minute}
	s.tracker = health.NewTracker(func() time.Duration { return s.now }, ledgertest.Interval)
	s.Arbiter = failover.New(&s.Settings, s.tracker, slog.New(slog.DiscardHandler))
	s.Follow(&s.State)
	for range 10 {
		s.now += time.Second
		for _, n := range s.Nodes[1:] {
			s.tracker.Hear(n.CurrentBoot(), &wire.Report{Boot: n.Boot, HasHealth: true})
		}
	}
	return s
}

// complain has a node say c of shard 0, which it could lead.
func (s *scene) complain(from wire.Peer, c wire.Complaint) failover.Work {
	c.Generation, c.Holds, c.Able = cmp.Or(c.Generation, s.Shard(0).Generation), s.Shard(0).Cut, true
	return s.Hear(s.Node(from), []wire.Complaint{c}, nil, s.now)
}

func TestOnlyTwoMembersFreshComplaintsOfThisGenerationMakeAGrant(t *testing.T) {
	s, gone := newScene(t), wire.Complaint{Gone: true}
	refuses := func(what string, w failover.Work) {
		t.Helper()
		if len(w.Grants) > 0 || s.Granting(s.Shard(0), s.now) {
			t.Fatalf("%s makes a grant", what)
		}
	}
	refuses("one complaint", s.complain(2, gone))
	refuses("the same member's second", s.complain(2, gone))
	refuses("a stranger's", s.complain(4, gone))
	refuses("one of another generation", s.complain(3, wire.Complaint{Gone: true, Generation: 9}))
	s.now += 2 * time.Second
	refuses("one beside a stale one", s.complain(3, gone))

	w := s.complain(2, gone)
	if len(w.Grants) != 1 || len(w.Bans) != 0 || !s.Granting(s.Shard(0), s.now) || len(s.complain(3, gone).Grants) != 0 {
		t.Fatalf("two complaints give %+v, want one grant, once", w)
	}
	if unseated, late := s.Applying(w.Grants); !slices.Equal(unseated, []wire.Peer{1}) || late != 0 {
		t.Errorf("it unseats %v, %d of them only late", unseated, late)
	}
	if s.Apply(&ledger.Entry{Grants: w.Grants}); s.Shard(0).Primary != 2 {
		t.Errorf("the ledger has %v as primary, want node 2", s.Shard(0).Primary)
	}
}

// The planner replaces a node that is never steady.
func TestOnlyAPrimaryThatFailedInThisBootIsUnsettled(t *testing.T) {
	for name, test := range map[string]struct {
		complaint         wire.Complaint
		restarted, steady bool
	}{
		"it failed":               {wire.Complaint{Gone: true}, false, false},
		"it has restarted":        {wire.Complaint{Gone: true}, true, true},
		"its batch was only late": {wire.Complaint{Late: true}, false, true},
	} {
		s := newScene(t)
		if test.restarted {
			s.Shard(0).PrimaryBoot++
		}
		s.complain(1, test.complaint)
		w := s.complain(2, test.complaint)
		if unseated, _ := s.Applying(w.Grants); len(unseated) != 1 || (s.tracker.Steady(&s.State, 1) > 0) != test.steady {
			t.Errorf("%s: the grant unseats %v, which is then steady for %v", name, unseated, s.tracker.Steady(&s.State, 1))
		}
	}
}

func TestACensorIsBannedAndLosesItsOtherShards(t *testing.T) {
	s := newScene(t)
	if changes := s.HandBacks(new(ledger.Seal), nil, 10, s.now); len(changes) != 0 {
		t.Fatalf("fit primaries get the changes %+v", changes)
	}
	s.complain(2, wire.Complaint{Ignored: true})
	w := s.complain(3, wire.Complaint{Ignored: true})
	if len(w.Bans) != 1 || w.Bans[0].Node != 1 || w.Bans[0].Shard != ledger.AllShards {
		t.Fatalf("the bans are %+v, want node 1 from all shards", w.Bans)
	}
	s.Apply(&ledger.Entry{Grants: w.Grants, Bans: w.Bans})
	changes := s.HandBacks(new(ledger.Seal), nil, 10, s.now)
	if len(changes) != 1 || changes[0].Kind != ledger.Prefer || changes[0].Shard != 1 || changes[0].Node == 1 {
		t.Errorf("the changes are %+v, want another preferred member for shard 1", changes)
	}
}

func TestAReturningNodeGetsNoShardBackBeforeItsLastCheck(t *testing.T) {
	for _, learners := range [][]wire.Peer{nil, {4}} {
		s := newScene(t)
		s.Shard(0).Primary, s.Shard(0).Learners = 2, learners
		handBacks := func(r wire.Report) int {
			r.Boot, r.HasHealth, r.Epoch, r.Loads = s.Node(1).Boot, true, s.Epoch, []wire.Load{{Shard: 0}}
			s.tracker.Hear(s.Node(1).CurrentBoot(), &r)
			return len(s.HandBacks(new(ledger.Seal), nil, 10, s.now))
		}
		s.Beat += 100
		if handBacks(wire.Report{Unready: []uint32{1}, Lags: []wire.Lag{{Shard: 1, Unchecked: true}}}) > 0 {
			t.Errorf("with learners %v it gets shard 0 while it checks shard 1", learners)
		}
		if handBacks(wire.Report{}) != 1 {
			t.Errorf("with learners %v it does not get shard 0 afterwards", learners)
		}
	}
}

func TestOnlyTheMoveOfThePrimarysOwnReplicaForcesAHandBack(t *testing.T) {
	for _, outgoing := range []wire.Peer{0, 2} {
		s := newScene(t)
		s.Shard(0).Primary, s.Shard(0).Learners = 2, []wire.Peer{4}
		s.Beat += 100
		s.Epoch++
		s.tracker.NoteOutgoing(map[uint32]wire.Peer{0: outgoing})
		s.tracker.Hear(s.Node(1).CurrentBoot(), &wire.Report{
			Boot: s.Node(1).Boot, HasHealth: true, Epoch: s.Epoch, Loads: []wire.Load{{Shard: 0}}, Lags: []wire.Lag{{Shard: wire.WholeNode, For: 2 * time.Second}},
		})
		if got := s.HandBacks(new(ledger.Seal), nil, 10, s.now); len(got) > 0 != (outgoing != 0) {
			t.Errorf("with %v outgoing, a member that is behind gets %+v", outgoing, got)
		}
	}
}

// Such complaints can stand for long, in which an idle shard gets no cut.
func TestComplaintsOfABypassDoNotDateALaterTrouble(t *testing.T) {
	s := newScene(t)
	say := func(c wire.Complaint) (grants int) {
		c.Heard, c.Behind = true, true // Neither backup is healthier.
		s.now += time.Second
		for _, n := range s.Nodes[1:] {
			s.tracker.Hear(n.CurrentBoot(), &wire.Report{Boot: n.Boot, HasHealth: true})
		}
		return len(s.complain(2, c).Grants) + len(s.complain(3, c).Grants)
	}
	for range 60 {
		if say(wire.Complaint{Bypassed: true, Excused: true}) > 0 {
			t.Fatal("the shard goes to a strained member")
		}
	}
	if say(wire.Complaint{}) > 0 {
		t.Error("a primary that has only just got stuck is taken to have sealed nothing for a minute")
	}
}

func TestOnlyAPrimaryThatIsBehindLosesItsShardWithTheSealThatPrefersAnother(t *testing.T) {
	for delay, want := range map[time.Duration]int{900 * time.Millisecond: 0, 1100 * time.Millisecond: 1} {
		s := newScene(t)
		s.Beat += 100
		for p, delay := range map[wire.Peer]time.Duration{1: delay, 2: 0} {
			s.tracker.Hear(s.Node(p).CurrentBoot(), &wire.Report{HasHealth: true, Epoch: s.Epoch, Lags: []wire.Lag{{Shard: wire.WholeNode, For: delay}}})
		}
		seal := &ledger.Seal{Epoch: s.Epoch + 1, Changes: []ledger.Change{{Kind: ledger.Prefer, Generation: s.Shard(0).Generation, Node: 2}}}
		got := s.HandBacks(seal, nil, 10, s.now)
		seal.Changes = append(seal.Changes, got...)
		if s.Apply(&ledger.Entry{Seal: seal}); len(got) != want || s.Shard(0).Primary != wire.Peer(1+want) {
			t.Errorf("with a delay of %v there are the hand-backs %+v, and %v leads", delay, got, s.Shard(0).Primary)
		}
	}
}
