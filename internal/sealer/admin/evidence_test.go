package admin

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

const testInterval = 2 * time.Second

// A standIn is a leading sealer with one shard, on nodes 1 to 3, whose log takes every amendment.
type standIn struct {
	Sealer
	desk    *Desk
	began   time.Time
	tracker *health.Tracker
	// report returns what a node says of an epoch, or nil.
	report    func(p wire.Peer, epoch uint64) *wire.Report
	moreSeats []wire.PeerInfo
	readiness map[wire.Peer]*wire.Readiness
	refusals  []error // of the next amendments
	amended   []wire.Amendment
	// shardsThen are those of any past epoch.
	shardsThen []wire.SealedShard
}

func newStandIn() *standIn {
	s := &standIn{began: time.Now()}
	s.tracker = health.NewTracker(func() time.Duration { return time.Since(s.began) }, testInterval)
	s.desk = &Desk{Sealer: s, Welcome: wire.Welcome{Settings: wire.Settings{EpochInterval: testInterval}}}
	return s
}

func (s *standIn) Leader() wire.Peer { return wire.Sealer(1) }
func (s *standIn) Applied() uint64   { return 50 }

func (s *standIn) SilentKeepers() []wire.Peer { return nil }

func (s *standIn) State() *ledger.State {
	state := &ledger.State{Shards: []*ledger.Shard{{ShardState: wire.ShardState{Members: []wire.Peer{1, 2, 3}}}}, Nodes: []*ledger.Node{nil}}
	state.Epoch, state.Pins = 10+uint64(time.Since(s.began)/testInterval), []uint64{3}
	for _, a := range s.amended {
		state.Pins = append(state.Pins, a.Pin...)
	}
	state.WindowEpochs = 8
	for i := range 3 {
		state.Nodes = append(state.Nodes, &ledger.Node{PeerInfo: wire.PeerInfo{ID: wire.Node(i + 1)}, Boot: 1, Holds: []uint32{0}})
		state.Sealers = append(state.Sealers, wire.PeerInfo{ID: wire.Sealer(i + 1)})
	}
	state.Sealers = append(state.Sealers, s.moreSeats...)
	return state
}

func (s *standIn) Amend(a wire.Amendment) {
	var refusal error
	if len(s.refusals) > 0 {
		refusal, s.refusals = s.refusals[0], s.refusals[1:]
	}
	s.amended = append(s.amended, a)
	s.desk.Amended(a.ID, s.State(), refusal)
}

// hear takes the nodes' reports of the present state.
func (s *standIn) hear() *ledger.State {
	state := s.State()
	for _, n := range state.Nodes[1:] {
		if report := s.report(n.ID, state.Epoch); report != nil {
			report.Epoch, report.HasHealth = state.Epoch, true
			s.tracker.Hear(n.CurrentBoot(), report)
		}
	}
	return state
}

func (s *standIn) Ask(to wire.Peer, request wire.Message) (wire.Message, error) {
	switch r := request.(type) {
	case *wire.ExpendableRequest:
		state := s.hear()
		return &wire.Expendable{Epoch: state.Epoch, Short: s.tracker.Needing(state, r.Node), Keeps: s.tracker.Keeping(state, r.Node)}, nil
	case *wire.UncopiedRequest:
		return s.tracker.Uncopied(s.hear(), r), nil
	case *wire.EpochRequest:
		return &wire.EpochReply{Shards: s.shardsThen}, nil
	}
	if s.readiness[to] == nil {
		return nil, errors.New("connection refused")
	}
	return s.readiness[to], nil
}

func wantRefusal(t *testing.T, err error, want string) {
	t.Helper()
	failure, _ := errors.AsType[*wire.Failure](err)
	if want == "" && err != nil || want != "" && (failure == nil || failure.Code != wire.Invalid || !strings.Contains(failure.Detail, want)) {
		t.Errorf("got %v, want the refusal %q", err, want)
	}
}

type leaderless struct{ *standIn }

func (leaderless) Leader() wire.Peer             { return 0 }
func (leaderless) Revocations() *pki.Revocations { return new(pki.Revocations) }

func TestASealerWithoutALeaderSendsAnOperatorOn(t *testing.T) {
	s := newStandIn()
	s.desk.Sealer = leaderless{s}
	operator := pkitest.NewAuthority(t).Credential(t, pki.Identity{Role: pki.Operator, Name: "a"})
	_, err := s.desk.Answer(t.Context(), operator.Certificate(), &wire.RosterRequest{})
	if failure, _ := errors.AsType[*wire.Failure](err); failure == nil || failure.Code != wire.Unavailable || len(s.amended) > 0 {
		t.Errorf("got %v after %d offers to nobody", err, len(s.amended))
	}
}

func TestForcedRemovalGoesByReportsThatFollowIt(t *testing.T) {
	for name, c := range map[string]struct {
		node    wire.Peer
		report  *wire.Report // what node says of the epochs after the request
		refusal string
	}{
		"the node itself has just died": {node: 1},
		"the node itself is behind":     {node: 1, report: &wire.Report{Unready: []uint32{0}}},
		"another has just died":         {node: 2, refusal: "shard 0"},
		"another is behind":             {node: 2, report: &wire.Report{Unready: []uint32{0}}, refusal: "shard 0"},
		"another lacks a pin":           {node: 2, report: &wire.Report{Gaps: []wire.Gap{{First: 3, Last: 3, Pinned: true}}}, refusal: "pinned epoch 3"},
		"another's disk hangs":          {node: 3, report: &wire.Report{Stuck: true}, refusal: "shard 0"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStandIn()
				asked := s.State().Epoch
				s.report = func(p wire.Peer, epoch uint64) *wire.Report {
					if p == c.node && epoch > asked {
						return c.report
					}
					return new(wire.Report)
				}
				_, err := s.desk.removeNode(t.Context(), wire.Amendment{Remove: 1, Force: true}, asked)
				if wantRefusal(t, err, c.refusal); (len(s.amended) > 0) != (c.refusal == "") {
					t.Errorf("committed %+v", s.amended)
				}
			})
		})
	}
}

func TestForcedRemovalThatIsOvertakenIsCheckedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStandIn()
		s.report = func(wire.Peer, uint64) *wire.Report { return new(wire.Report) }
		s.refusals = []error{ledger.ErrOvertaken}
		_, err := s.desk.removeNode(t.Context(), wire.Amendment{Remove: 1, Force: true}, 10)
		if err != nil || len(s.amended) != 2 || s.amended[0].Unchecked != 12 || s.amended[1].Unchecked != 13 {
			t.Errorf("got %v after %+v, want one try for each of two epochs", err, s.amended)
		}
	})
}

// joinWithoutTheDead returns a join for which the operator has named each sealer that does not answer.
func (s *standIn) joinWithoutTheDead() wire.Amendment {
	join := new(wire.Join)
	for _, p := range s.State().Sealers {
		if s.readiness[p.ID] == nil {
			join.Without = append(join.Without, p.ID)
		}
	}
	return wire.Amendment{Join: join}
}

func TestASealerThatStaysMustAnswerOrBeNamed(t *testing.T) {
	for name, fifth := range map[string]*wire.Readiness{"silent": nil, "stuck": {Applied: 49}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, ready := newStandIn(), &wire.Readiness{Applied: 50}
				s.moreSeats = []wire.PeerInfo{{ID: wire.Sealer(4)}, {ID: wire.Sealer(5)}}
				s.readiness = map[wire.Peer]*wire.Readiness{wire.Sealer(2): ready, wire.Sealer(3): ready, wire.Sealer(4): ready, wire.Sealer(5): fifth}
				for named, refusal := range map[wire.Peer]string{wire.Sealer(4): "join --without sealer-5", wire.Sealer(5): ""} {
					_, err := s.desk.replace(t.Context(), wire.Amendment{Join: &wire.Join{Without: []wire.Peer{named}}}, wire.Sealer(1), true)
					wantRefusal(t, err, refusal)
				}
			})
		})
	}
}

// replaceEitherWay checks that a replacement without the operator's word gets refusal, or asks for
// that word if it is needed. It returns the result of one with the word.
func (s *standIn) replaceEitherWay(t *testing.T, seat wire.Peer, refusal string, needsWord bool) error {
	t.Helper()
	if needsWord {
		refusal = "join --lost"
	}
	_, err := s.desk.replace(t.Context(), s.joinWithoutTheDead(), seat, false)
	wantRefusal(t, err, refusal)
	s.began, s.amended = time.Now(), nil
	_, err = s.desk.replace(t.Context(), s.joinWithoutTheDead(), seat, true)
	return err
}

func TestReplacementNeedsTheOthersToSayThatTheyAreReady(t *testing.T) {
	seat, ready := wire.Sealer(3), &wire.Readiness{Applied: 50}
	waitsFor := func(sources ...wire.Peer) *wire.Readiness {
		return &wire.Readiness{Applied: 50, Lack: wire.Lack{What: "it lacks a root", Sources: sources}}
	}
	for name, c := range map[string]struct {
		other, old *wire.Readiness
		refusal    string
	}{
		"all are ready":                      {ready, ready, ""},
		"the old one is dead":                {ready, nil, ""},
		"another is dead or has never run":   {nil, ready, "sealer-2 is down"},
		"another's disk has just hung":       {&wire.Readiness{Applied: 49}, ready, "does not keep up"},
		"another is still fetching":          {waitsFor(), nil, "lacks a root"},
		"another needs the old one":          {waitsFor(seat), ready, "lacks a root"},
		"another needs the old one, in vain": {waitsFor(seat), nil, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStandIn()
				s.readiness = map[wire.Peer]*wire.Readiness{wire.Sealer(1): ready, wire.Sealer(2): c.other, seat: c.old}
				err := s.replaceEitherWay(t, seat, c.refusal, strings.HasSuffix(name, "in vain"))
				last := s.amended[len(s.amended)-1]
				if wantRefusal(t, err, c.refusal); (last.Join != nil && last.Unchecked == 11) != (c.refusal == "") {
					t.Errorf("committed %+v", last)
				}
			})
		})
	}
}

func TestWhatOnlyTwoDeadSealersMayHaveKeepsNeitherSeatEmpty(t *testing.T) {
	seat, other := wire.Sealer(4), wire.Sealer(5)
	lacking := func(p wire.Peer) wire.Lack { return wire.Lacking("it lacks a root", []wire.Peer{p}) }
	for name, c := range map[string]struct {
		lack    wire.Lack
		up      wire.Peer
		refusal string
	}{
		"either may have a root":  {lack: wire.Lacking("it lacks a root", []wire.Peer{other, seat})},
		"each may have a root":    {lack: lacking(seat).And(lacking(other))},
		"the old one is up":       {lacking(other), seat, "lacks a root"},
		"the other is up":         {lacking(seat).And(lacking(other)), other, "lacks a root"},
		"they are still fetching": {lack: lacking(seat).And(wire.Lack{What: "it fetches"}), refusal: "it fetches"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStandIn()
				s.moreSeats, s.readiness = []wire.PeerInfo{{ID: seat}, {ID: other}}, map[wire.Peer]*wire.Readiness{c.up: {Applied: 50}}
				for i := range 3 {
					s.readiness[wire.Sealer(i+1)] = &wire.Readiness{Applied: 50, Lack: c.lack}
				}
				err := s.replaceEitherWay(t, seat, c.refusal, c.refusal == "")
				wantRefusal(t, err, c.refusal)
			})
		})
	}
}

func TestTheLastRunningCustodianOfASliceIsNotReplaced(t *testing.T) {
	seat := wire.Sealer(7)
	for name, c := range map[string]struct {
		up      []int
		refusal string
	}{
		"one other is down":       {[]int{1, 2, 3, 4, 5, 7}, ""},
		"two others are down":     {[]int{1, 2, 3, 4, 7}, "needs 5 other sealers"},
		"it is one of three dead": {[]int{1, 2, 3, 4}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStandIn()
				s.moreSeats = []wire.PeerInfo{{ID: wire.Sealer(4)}, {ID: wire.Sealer(5)}, {ID: wire.Sealer(6)}, {ID: seat}}
				s.readiness = map[wire.Peer]*wire.Readiness{}
				for _, n := range c.up {
					s.readiness[wire.Sealer(n)] = &wire.Readiness{Applied: 50}
				}
				err := s.replaceEitherWay(t, seat, c.refusal, len(c.up) == 4)
				wantRefusal(t, err, c.refusal)
			})
		})
	}
}

func TestSilenceAloneGivesUpNoLastCopy(t *testing.T) {
	seat, other := wire.Sealer(1), wire.Sealer(5)
	for name, c := range map[string]struct {
		sealers, up int
		sources     []wire.Peer
		refusal     string
	}{
		"nothing is lacking":             {sealers: 3, up: 2},
		"only it may have a root":        {sealers: 3, up: 2, sources: []wire.Peer{seat}, refusal: "join --lost"},
		"it or another may have a root":  {sealers: 5, up: 3, sources: []wire.Peer{seat, other}, refusal: "join --lost"},
		"only the other may have a root": {sealers: 5, up: 3, sources: []wire.Peer{other}},
		"two of seven are silent":        {sealers: 7, up: 5},
		"three custodians may be silent": {sealers: 7, up: 4, refusal: "join --lost"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStandIn()
				for n := 4; n <= c.sealers; n++ {
					s.moreSeats = append(s.moreSeats, wire.PeerInfo{ID: wire.Sealer(n)})
				}
				s.readiness = map[wire.Peer]*wire.Readiness{}
				for i := range c.up {
					s.readiness[wire.Sealer(i+2)] = &wire.Readiness{Applied: 50, Lack: wire.Lacking("it lacks a root", c.sources)}
				}
				_, err := s.desk.replace(t.Context(), s.joinWithoutTheDead(), seat, false)
				wantRefusal(t, err, c.refusal)
			})
		})
	}
}

func TestASeatIsAddedOnlyWhileEverySealerIsReady(t *testing.T) {
	ready := &wire.Readiness{Applied: 50}
	for refusal, third := range map[string]*wire.Readiness{
		"":                 ready,
		"sealer-3 is down": nil,
		"lacks a root":     {Applied: 50, Lack: wire.Lack{What: "it lacks a root"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStandIn()
			s.readiness = map[wire.Peer]*wire.Readiness{wire.Sealer(1): ready, wire.Sealer(2): ready, wire.Sealer(3): third}
			wantRefusal(t, s.replaceEitherWay(t, wire.NewSealer, refusal, false), refusal)
		})
	}
}
