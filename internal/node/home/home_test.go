package home

import (
	"errors"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	boot     = 7
	interval = 2 * time.Second
)

// settled returns a node's Link just after its first notice, at time zero.
func settled(node int) *Link {
	settings := wire.Settings{EpochInterval: interval}
	for i := range 5 {
		settings.Sealers = append(settings.Sealers, wire.PeerInfo{ID: wire.Sealer(i + 1)})
	}
	l := New(wire.Node(node), boot, settings)
	l.Notice(l.Home(), &wire.Notice{Peers: settings.Sealers}, 0)
	return l
}

func TestNodesOfADeadHomeSpreadOverTheRest(t *testing.T) {
	nodes := map[wire.Peer]int{}
	for node := 1; node <= 100; node++ {
		l := settled(node)
		l.PeerDown(wire.Sealer(1), 0)
		nodes[l.Home()]++
	}
	for i := 2; i <= 5; i++ {
		if got := nodes[wire.Sealer(i)]; got != 25 {
			t.Errorf("sealer %d has %d of 100 nodes, want 25", i, got)
		}
	}
}

func TestNodeReturnsToAHomeThatWasOnlyLate(t *testing.T) {
	l := settled(1)
	first, late, newestRoot := l.Home(), interval+noticeGrace, []byte("root")
	if !l.Tick(late) || l.Home() == first {
		t.Fatalf("the home is still %v after a late notice", first)
	}
	if _, m := l.Next(&wire.Report{}, newestRoot, late); m.(*wire.Report).ShownRoot == nil {
		t.Error("a new home was not shown the newest root (R14)")
	}
	l.Notice(first, &wire.Notice{}, late)
	if _, m := l.Next(&wire.Report{}, newestRoot, late+interval); l.Home() != first || m != nil {
		t.Errorf("after its notice the home is %v and is told %v, want %v and nothing", l.Home(), m, first)
	}
}

func TestNodeLeavesItsHomeSoonAfterAPeerHasTheOffbeat(t *testing.T) {
	l := settled(1)
	first, offbeat := l.Home(), interval/2
	l.PeerAhead(offbeat)
	if l.Tick(offbeat + noticeGrace/4) {
		t.Fatal("the node has left a home whose notice may be on its way")
	}
	if at := l.Due(&wire.Report{}); at > offbeat+noticeGrace/2 || !l.Tick(at) || l.Home() == first {
		t.Errorf("the home is still %v, %v after a peer had the epoch", first, at-offbeat)
	}
}

func TestAPeerThatLiesAboutItsEpochMovesANodeSeldomAndDelaysNoMove(t *testing.T) {
	const epochs = 60
	l, moves := settled(1), 0
	own := l.Home()
	for now := time.Duration(0); now < epochs*interval/2; {
		l.PeerAhead(now)
		if now += interval / 2; l.Tick(now - 1) {
			moves++
		}
		l.Notice(own, &wire.Notice{}, now)
	}
	if moves > epochs/3 {
		t.Errorf("the node moved %d times in %d epochs", moves, epochs)
	}
	if !l.Tick(epochs*interval/2 + interval + noticeGrace) {
		t.Error("the node stays longer at a silent home")
	}
}

func TestHealthThatIsPutOffRidesWithAnAttestationOrFollowsTheNextNotice(t *testing.T) {
	l := settled(1)
	l.PutOffHealth()
	if _, m := l.Next(&wire.Report{HasHealth: true}, nil, interval/4); m != nil {
		t.Errorf("health goes alone, as %v", m)
	}
	if _, m := l.Next(&wire.Report{HasHealth: true, Attestations: make([]wire.Attestation, 1)}, nil, interval/3); m == nil || !m.(*wire.Report).HasHealth {
		t.Errorf("an attestation goes as %v, without it", m)
	}
	l.Notice(l.Home(), &wire.Notice{}, interval/2)
	if _, m := l.Next(&wire.Report{HasHealth: true}, nil, interval/2); m == nil {
		t.Error("the health on the next notice waits too")
	}
}

func TestACrowdWithoutNoticesSeldomMoves(t *testing.T) {
	const nodes, sample, span = 30_000, 100, time.Minute
	moves := 0
	for node := 1; node <= nodes; node += sample {
		l := settled(node)
		for now := time.Duration(0); now < span; now += 100 * time.Millisecond {
			if l.Tick(now) {
				moves += sample
			}
		}
	}
	// The first is to a sealer that it has a connection to.
	if got := (moves - nodes) / int(span.Seconds()); got > 2500 {
		t.Errorf("%d nodes need %d handshakes a second", nodes, got)
	}
}

func TestTheLastOfACrowdLeavesAHomeThatIsDownOrAloneInItsSilence(t *testing.T) {
	late := interval + noticeGrace
	for name, sign := range map[string]func(*Link){"down": func(l *Link) { l.PeerDown(l.Home(), late) }, "alone": (*Link).OthersHear} {
		l := settled(30_000)
		if !l.Tick(late) {
			t.Fatal("it does not leave its first home in time")
		}
		if sign(l); l.Due(&wire.Report{}) > late+minPatience || !l.Tick(late+minPatience) {
			t.Errorf("it stays at a second home that is %s", name)
		}
	}
}

func TestFalseAlarmMakesANodeMorePatient(t *testing.T) {
	l := settled(1)
	first, late := l.Home(), interval+noticeGrace
	l.Tick(late)
	l.Notice(first, &wire.Notice{}, late)
	if l.Tick(2 * late) {
		t.Error("the node left its home again for a notice that was as late as the last")
	}
}

func TestSilentSealersAreAllTriedAndNotFlooded(t *testing.T) {
	const silence = 20 * time.Second
	l, told := settled(1), map[wire.Peer]int{}
	messages := 0
	for now := time.Duration(0); now < silence; now = max(now+time.Millisecond, l.Due(&wire.Report{})) {
		l.Tick(now)
		if to, m := l.Next(&wire.Report{}, nil, now); m != nil {
			told[to]++
			messages++
		}
	}
	if len(told) != 5 || messages > 2*int(silence.Seconds()) {
		t.Errorf("in %v the sealers were told %v, want all five and at most two messages a second", silence, told)
	}
}

func TestNodeGoesBackOnlyOnceItsOwnSealerAnswers(t *testing.T) {
	l := settled(1)
	own, calls := l.Home(), 0
	l.PeerDown(own, 0)
	for now := time.Duration(0); now < 2*callEpochs*interval; now += interval / 4 {
		if to, _ := l.Next(&wire.Report{}, nil, now); to == own {
			calls++
		}
		l.Notice(l.Home(), &wire.Notice{}, now)
	}
	if calls != 1 || l.Home() == own {
		t.Fatalf("the node called %d times and its home is %v, want one call and another home than %v", calls, l.Home(), own)
	}
	if l.Current(own); l.Home() != own {
		t.Errorf("after an answer the home is %v, want %v", l.Home(), own)
	}
}

func TestStandingComplaintSlowsDownAndAChangedOneDoesNot(t *testing.T) {
	const review, stands = 250 * time.Millisecond, 20 * time.Second
	l := settled(1)
	complain := func(now time.Duration, able bool) bool {
		l.Notice(l.Home(), &wire.Notice{}, now)
		_, m := l.Next(&wire.Report{Complaints: []wire.Complaint{{Shard: 1, Able: able}}}, nil, now)
		return m != nil
	}
	var sent []time.Duration
	for now := review; now <= stands; now += review {
		if complain(now, false) {
			sent = append(sent, now)
		}
	}
	last := len(sent) - 1
	if first, final := sent[1]-sent[0], sent[last]-sent[last-1]; first != review || final != maxComplaintGap {
		t.Errorf("the gaps went from %v to %v, want from %v to %v", first, final, review, maxComplaintGap)
	}
	if !complain(stands+reportGap, true) {
		t.Error("a member that became able to lead was held back")
	}
}

func TestLaterBootEndsThisOne(t *testing.T) {
	if err := settled(1).BootIs(&wire.BootIs{Boot: boot + 1, Count: 2}, 0); !errors.Is(err, ErrReplaced) {
		t.Errorf("got %v, want %v", err, ErrReplaced)
	}
}

func TestARemovedNodeIsNotToldOfATwin(t *testing.T) {
	if err := settled(1).BootIs(&wire.BootIs{Count: 2}, 0); !errors.Is(err, ErrRemoved) {
		t.Errorf("got %v, want %v", err, ErrRemoved)
	}
}

func TestASealerThatIsCalledDownIsTriedLast(t *testing.T) {
	l := settled(1)
	down := l.Sealers()[1]
	l.SealerDown(down, 0)
	for moves := 1; moves <= 5; moves++ {
		if l.Tick(time.Duration(moves) * maxPatience); (l.Home() == down) != (moves == 5) {
			t.Fatalf("move %d leads to %v, when %v is called down", moves, l.Home(), down)
		}
	}
}

func TestFalseWordCannotKeepANodeWandering(t *testing.T) {
	l, moves := settled(1), 0
	for now := time.Duration(0); now < callEpochs*interval; now += interval / 4 {
		if l.SealerDown(l.Home(), now) {
			moves++
		}
		l.Notice(l.Home(), &wire.Notice{}, now)
	}
	if moves != 1 {
		t.Errorf("the node moved %d times, want once", moves)
	}
}

func TestRequestsStayWithTheOneSealerThatAnswersUntilANotice(t *testing.T) {
	l := settled(1)
	up := l.Sealers()[4]
	ask := func() (asked []wire.Peer) {
		if _, err := l.Ask(func(sealer wire.Peer) (wire.Message, error) {
			if asked = append(asked, sealer); sealer != up {
				return nil, errors.New("silent")
			}
			return new(wire.Status), nil
		}); err != nil {
			t.Fatal(err)
		}
		return asked
	}
	for move := range 10 {
		ask()
		l.Tick(time.Duration(move+1) * time.Minute)
		if got := ask(); len(got) != 1 {
			t.Errorf("with the home at %v it asked %v, want only %v", l.Home(), got, up)
		}
		if move == 5 {
			up = l.Sealers()[2]
		}
	}
	home := wire.Sealer(up.Number()%5 + 1)
	l.Notice(home, &wire.Notice{}, time.Hour)
	if got := ask(); got[0] != home {
		t.Errorf("after a notice it asked %v, want %v first", got, home)
	}
}
