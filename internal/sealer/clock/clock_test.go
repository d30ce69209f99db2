package clock

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// A world has the clock of the first sealer, and answers for the other processes at once.
type world struct {
	clock *Clock
	now   time.Duration
	skews map[wire.Peer]time.Duration // of those that are up
}

func (w *world) truth() time.Time      { return time.Unix(1e9, 0).Add(w.now) }
func (w *world) Now() time.Duration    { return w.now }
func (w *world) Uptime() time.Duration { return w.now }
func (w *world) Wall() time.Time       { return w.truth().Add(w.skews[wire.Sealer(1)]) }
func (*world) Log() *slog.Logger       { return slog.New(slog.DiscardHandler) }
func (*world) Learn([]wire.PeerInfo)   {}

func (w *world) Send(to wire.Peer, _ wire.Message) {
	if skew, up := w.skews[to]; up {
		w.clock.Hear(to, &wire.CheckIn{Asked: w.now, UnixMilli: w.truth().Add(skew).UnixMilli()})
	}
}

func TestTheTimeIsThatOfMostClocksOrIsUnknown(t *testing.T) {
	const day = 24 * time.Hour
	type skews = []time.Duration
	for name, tc := range map[string]struct {
		sealers, nodes skews // of the first few among three; the rest are down
		known          bool
		want           time.Duration
	}{
		"all are right":                 {sealers: skews{0, 0, 0}, known: true},
		"its own is wrong":              {sealers: skews{day, 0, 0}, known: true},
		"most are wrong alike":          {sealers: skews{0, day, day}, known: true, want: day},
		"it is alone":                   {sealers: skews{0}, nodes: skews{0, 0, 0}},
		"two disagree":                  {sealers: skews{day, 0}},
		"the nodes settle it":           {sealers: skews{day, 0}, nodes: skews{0, 0}, known: true},
		"a silent node could sway them": {sealers: skews{day, 0}, nodes: skews{0, day}},
	} {
		w, state := &world{skews: map[wire.Peer]time.Duration{}}, new(ledger.State)
		w.clock = New(w)
		w.clock.Seat([]wire.Peer{wire.Sealer(2), wire.Sealer(3)})
		for i := range 3 {
			state.Nodes = append(state.Nodes, &ledger.Node{PeerInfo: wire.PeerInfo{ID: wire.Node(i + 1), Domain: fmt.Sprint(i)}})
		}
		for i, skew := range tc.sealers {
			w.skews[wire.Sealer(i+1)] = skew
		}
		for i, skew := range tc.nodes {
			w.skews[wire.Node(i+1)] = skew
		}
		for ; w.now < 2*time.Second; w.now += 100 * time.Millisecond {
			w.clock.Tick(state)
		}
		if got, known := w.clock.Now(); known != tc.known || known && got.Sub(w.truth()).Round(10*time.Millisecond) != tc.want {
			t.Errorf("%s: it is out by %v, and known is %v; want %v and %v", name, got.Sub(w.truth()), known, tc.want, tc.known)
		}
	}
}
