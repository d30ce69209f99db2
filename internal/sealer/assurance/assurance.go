// Package assurance keeps a retired sealer, whose keys may be in any hands, from giving this one a log.
// It does no I/O, and no clock decides whom it believes.
//
// A sealer that missed a retirement cannot tell the retired one from a present one. Two rules leave no way to miss one:
//
//  1. A sealer that starts heeds no other until enough sealers, or a founding quorum of keepers, have vouched for that one.
//  2. Before a sealer is retired, each that stays stops heeding it, and promises that in the log.
//
// So a sealer has either promised, or started since. A promise is made only once the keepers and the other
// staying sealers know who is leaving. Whoever starts after any promise therefore learns that from them.
//
// The operator can override either rule, by naming on this sealer's own machine those that are gone.
package assurance

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/seating"
)

// askInterval is how often a question that lacks answers is repeated.
const askInterval = 100 * time.Millisecond

// Config is what a Guard starts from.
type Config struct {
	Self wire.Peer
	// Nonce is a random number for this boot, so that no answer to an earlier one counts.
	Nonce uint64
	// Seats is the process's record of them. The Guard adds the successions that keepers show.
	Seats *seating.Record
	// Lost has those that are gone for good. Each counts as vouching for everyone, unless it answers.
	Lost []wire.Peer
	// Keepers are those that the sealer's folder names, which outlasts its log.
	Keepers []wire.PeerInfo
	// LastCommittee returns the keepers at the end of the stored log, or none.
	LastCommittee func() keeper.Committee
}

// A Guard belongs to the sealer's loop.
type Guard struct {
	config Config
	folder keeper.Committee
	ledger *ledger.Ledger // nil until Follow is called
	askAt  time.Duration

	// These are the last answers: the warning that each keeper holds, and each sealer's word.
	keepers map[wire.Peer]wire.Leaving
	sealers map[wire.Peer]*wire.Vouching
	// vouched has those for which rule 1 is met, and sure says that it is for all, and so for any later seat.
	vouched map[wire.Peer]bool
	sure    bool

	// leaving is the last that the log has shown, and told has the sealers that are known to have it too.
	leaving wire.Leaving
	told    []wire.Peer
}

// Work is what the sealer is to send. Each part may be empty.
type Work struct {
	ToKeepers wire.Message
	Keepers   []wire.Peer
	ToSealers wire.Message
	ToLeader  *wire.Amendment
}

// New returns a Guard that heeds nobody yet.
func New(config Config) *Guard {
	g := &Guard{config: config, keepers: map[wire.Peer]wire.Leaving{}, sealers: map[wire.Peer]*wire.Vouching{}, vouched: map[wire.Peer]bool{}}
	for _, p := range config.Keepers {
		g.folder.Keepers = append(g.folder.Keepers, p.ID)
	}
	return g
}

// Heeds reports whether the log may be given a sealer's messages.
func (g *Guard) Heeds(p wire.Peer) bool {
	return (g.sure || g.vouched[p]) && !g.shuns(p) && !g.config.Seats.Replaced(p)
}

// Hear takes a message, and reports whether it was meant for the Guard. A reply, unless nil, goes to the sender.
func (g *Guard) Hear(from wire.Peer, m wire.Message) (reply wire.Message, meant bool) {
	switch m := m.(type) {
	case *wire.VouchingRequest:
		if !from.IsSealer() {
			return nil, true
		}
		unheeded := slices.DeleteFunc(g.others(), g.Heeds)
		return &wire.Vouching{Round: m.Round, Successions: g.config.Seats.Successions(), Unheeded: unheeded, Leaving: g.leaving}, true
	case *wire.Vouching:
		if from.IsSealer() && m.Round == g.round() {
			g.sealers[from] = m
			g.hearTold(from, m)
		}
	case *wire.KeeperAnswer:
		if m.Round != g.round() {
			return nil, false
		}
		g.hearKeeper(from, m)
	default:
		return nil, false
	}
	g.review()
	return nil, true
}

func (g *Guard) hearKeeper(from wire.Peer, a *wire.KeeperAnswer) {
	// A retired sealer can certify a node of its own, so only one counts whose key the transport was given.
	if !slices.Contains(g.folder.Keepers, from) && (g.ledger == nil || g.ledger.Node(from) == nil) {
		return
	}
	warned := g.warned()
	g.config.Seats.HearRoot(a.Root)
	if g.keepers[from].Number <= a.Leaving.Number {
		g.keepers[from] = a.Leaving
	}
	if g.warned() != warned {
		g.askAt = 0
	}
}

// round is that of the Guard's questions. Those of the log have small ones.
func (g *Guard) round() uint64 { return 1<<63 | g.config.Nonce }

// Tick returns the questions and the promise that are due. Once all is settled there are none.
func (g *Guard) Tick(now time.Duration) (w Work) {
	if now < g.askAt {
		return w
	}
	if g.review(); !g.sure {
		w.ToKeepers, w.ToSealers = &wire.KeeperSurvey{Round: g.round()}, &wire.VouchingRequest{Round: g.round()}
		for _, c := range g.committees() {
			w.Keepers = append(w.Keepers, c.All()...)
		}
		slices.Sort(w.Keepers)
		w.Keepers = slices.Compact(w.Keepers)
	}
	if g.promise(&w); w.ToKeepers != nil || w.ToSealers != nil || w.ToLeader != nil {
		g.askAt = now + askInterval
	}
	return w
}

// Awaited says whose word this sealer lacks before it can follow a majority, as the end of a sentence. It is empty if it lacks none.
func (g *Guard) Awaited() (string, []wire.Peer) {
	others := g.others()
	unvouched := slices.DeleteFunc(slices.Clone(others), func(p wire.Peer) bool { return g.sure || g.vouched[p] })
	if 1+len(others)-len(unvouched) >= keeper.Majority(1+len(others)) {
		return "", nil
	}
	why := fmt.Sprintf(", before %v can trust that no sealer was replaced", g.config.Self)
	// Any one of them may be the leaving one, for which nobody vouches.
	short, among := 0, []wire.Peer(nil)
	for _, c := range g.committees() {
		for _, p := range unvouched {
			if s, a := c.Lacks(keeper.Founding, g.keeperVouchesFor(p)); among == nil || s < short {
				short, among = s, a
			}
		}
	}
	if among != nil {
		return fmt.Sprintf("%d more of the keepers %s%s", short, wire.Names(among), why), among
	}
	short, among = g.sealersLack(unvouched[0])
	return fmt.Sprintf("%d more of the sealers %s%s", short, wire.Names(among), why), among
}

func (g *Guard) others() (others []wire.Peer) {
	for _, seat := range g.config.Seats.Seats() {
		if seat.ID != g.config.Self {
			others = append(others, seat.ID)
		}
	}
	return others
}

func (g *Guard) isLost(p wire.Peer) bool { return slices.Contains(g.config.Lost, p) }
