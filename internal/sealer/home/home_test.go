package home_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/home"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sealer/view/viewtest"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

type scene struct {
	*ledgertest.Registry
	*home.Home
	env *machinetest.Env
}

func newScene(t *testing.T) *scene {
	s := &scene{Registry: ledgertest.New(t), env: &machinetest.Env{Time: time.Minute}}
	s.Home = home.New(s.env, home.Config{
		Settings: &s.Settings, Signer: s.Signers[0], Origin: s.Key.Origin(), MaxConnections: 100,
		Seats:          func() []wire.PeerInfo { return s.Sealers },
		SeatsSignature: func(*ledger.State) *wire.SeatsSignature { return nil },
		Time:           func() (time.Time, bool) { return time.UnixMilli(s.UnixMilli), false },
	})
	s.Follow(&s.State)
	return s
}

// sent lets the Home work, and returns who was sent each message of one type.
func sent[M wire.Message](s *scene) (to []wire.Peer) {
	s.Notify()
	s.env.Run()
	for _, m := range s.env.TakeSent() {
		if _, ok := m.Message.(M); ok {
			to = append(to, m.To)
		}
	}
	return to
}

func TestOnlyTheCurrentBootOfAKnownNodeIsRelayed(t *testing.T) {
	s := newScene(t)
	for name, c := range map[string]struct {
		from              wire.Peer
		m                 wire.Message
		relayed, toldBoot bool
	}{
		"a report":             {1, &wire.Report{Boot: ledgertest.Boot(1)}, true, false},
		"an old boot's report": {1, &wire.Report{Boot: 7}, false, true},
		"a hello":              {1, &wire.Hello{Boot: 7, Replaces: ledgertest.Boot(1)}, true, false},
		"an uninformed hello":  {1, &wire.Hello{Boot: 7}, false, true},
		"a stranger's hello":   {9, &wire.Hello{Boot: 7}, false, false},
	} {
		_, relayed := s.Hear(c.from, c.m)
		if toldBoot := len(sent[*wire.BootIs](s)) > 0; relayed != c.relayed || toldBoot != c.toldBoot {
			t.Errorf("%s is relayed: %v, and answered with the boot: %v", name, relayed, toldBoot)
		}
	}
}

func TestANoticeIsSentOnceAndAgainOnlyWhenItSeemsLost(t *testing.T) {
	s := newScene(t)
	report := func(epoch uint64) []wire.Peer {
		s.Hear(1, &wire.Report{Boot: ledgertest.Boot(1), Epoch: epoch})
		return sent[*wire.Notice](s)
	}
	report(0)
	s.Show(viewtest.Seal(t, s.Registry))
	if first, again := sent[*wire.Notice](s), report(0); !slices.Equal(first, []wire.Peer{1}) || again != nil {
		t.Fatalf("the notice goes to %v, and at once again to %v", first, again)
	}
	if s.env.Time += time.Second; report(0) == nil {
		t.Error("a node that still lacks the epoch is not sent it again")
	}
	if s.env.Time += time.Second; report(1) != nil {
		t.Error("a node that has the epoch is sent it again")
	}
}

func TestNodesHearOfACrowdEvenIfItLeavesNoPlacesForStandbys(t *testing.T) {
	for nodes, want := range map[int][2]bool{5: {false, false}, 130: {true, true}, 200: {true, false}} {
		s := newScene(t)
		s.Nodes = append(s.Nodes, make([]*ledger.Node, nodes-5)...)
		s.Hear(1, &wire.Report{Boot: ledgertest.Boot(1)})
		s.Show(viewtest.Seal(t, s.Registry))
		s.Notify()
		s.env.Run()
		m, err := wire.As[*wire.Notice](wire.Decode(wire.Append(nil, s.env.TakeSent()[0].Message)))
		if err != nil || [2]bool{m.Crowd, m.Standby} != want {
			t.Errorf("among %d nodes the notice is %+v, %v; want Crowd and Standby to be %v", nodes, m, err, want)
		}
	}
}

func TestASilentSealersStandbysAreToldInPlaceOfTheGuests(t *testing.T) {
	s := newScene(t)
	s.Hear(1, &wire.Report{Boot: ledgertest.Boot(1)})
	s.Hear(2, &wire.Standby{Home: wire.Sealer(2)})
	for silent, want := range map[wire.Peer]wire.Peer{wire.Sealer(2): 2, wire.Sealer(3): 1} {
		s.TellSilence(silent)
		if got := sent[*wire.SealerDown](s); !slices.Equal(got, []wire.Peer{want}) {
			t.Errorf("of %v it tells %v, want %v", silent, got, want)
		}
	}
}
