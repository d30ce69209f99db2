package keeper

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A committee has MinKeepers to MaxKeepers, unless the registry has fewer failure domains.
const (
	MinKeepers = 3
	MaxKeepers = 24
)

// A Quorum says how many of so many keepers are enough.
type Quorum func(keepers int) int

// Majority is more than half.
func Majority(keepers int) int { return keepers/2 + 1 }

// Founding is the quorum that a founder prepares its ballot with: two thirds, and at least three.
// [Committee.Keeping] is chosen to overlap it.
func Founding(keepers int) int { return min(keepers, max(MinKeepers, (2*keepers+2)/3)) }

// A Committee names the keepers at one point of the log. Its lists ascend, and are never changed in place.
type Committee struct {
	// Version counts the changes. It is zero in a ledger from before there were keepers.
	Version uint64
	Keepers []wire.Peer
	// Former is the committee before, while an exchange is under way. Every quorum is then needed in both.
	Former []wire.Peer
	// Full is how many keepers there were before silent ones were dropped, if that is more than there are.
	// It sets how many may go back, so that no silence of nodes makes a fork easier.
	Full int
}

// MayGoBack returns how many of so many keepers may forget at once, by old disks, twins or lies, or be named as lost.
func (c Committee) MayGoBack(keepers int) int { return max(1, max(c.Full, keepers)/6) }

// Keeping is the quorum that keeps an entry. It shares more than MayGoBack with every Founding quorum. That takes a
// Majority of a full committee, and a larger part of one that has shrunk.
func (c Committee) Keeping(keepers int) int {
	return min(keepers, max(Majority(keepers), keepers-Founding(keepers)+c.MayGoBack(keepers)+1))
}

// Meeting is the quorum that keeps an entry which every sealer has marked too. Among up to five keepers it is the
// least that shares one with every Founding quorum, so that roots go on while any shard can take writes. A committee
// that is or was larger is given no such relief, which would let fewer of its keepers go back.
func (c Committee) Meeting(keepers int) int {
	if max(c.Full, keepers) > 5 {
		return c.Keeping(keepers)
	}
	return keepers - Founding(keepers) + 1
}

// least returns how far the committee may shrink. Both quorums can then spare a keeper. And unless the full
// committee is too small for that, the machines of a bare majority of the sealers keep nothing by themselves.
func (c Committee) least(sealers int) int {
	least := 2*c.MayGoBack(0) + 2
	if twice := 2 * Majority(sealers); twice <= c.Full {
		least = max(least, twice)
	}
	return max(MinKeepers, min(least, c.Full))
}

// Walk implements codec.Walker.
func (c *Committee) Walk(w *codec.C) {
	codec.Uint(w, &c.Version)
	codec.Each(w, &c.Keepers, codec.Uint[wire.Peer])
	codec.Each(w, &c.Former, codec.Uint[wire.Peer])
	codec.Int(w, &c.Full)
}

// All returns everyone whose answer counts, ascending.
func (c Committee) All() []wire.Peer {
	all := slices.Concat(c.Keepers, c.Former)
	slices.Sort(all)
	return slices.Compact(all)
}

// Has reports whether the keepers that agree make a quorum. An empty committee has none.
func (c Committee) Has(need Quorum, agrees func(wire.Peer) bool) bool {
	short, _ := c.Lacks(need, agrees)
	return len(c.Keepers) > 0 && short == 0
}

// Lacks returns how many more keepers must agree at the least, and those that could.
func (c Committee) Lacks(need Quorum, agrees func(wire.Peer) bool) (short int, among []wire.Peer) {
	for _, keepers := range [][]wire.Peer{c.Keepers, c.Former} {
		silent := slices.DeleteFunc(slices.Clone(keepers), agrees)
		if missing := need(len(keepers)) - (len(keepers) - len(silent)); len(keepers) > 0 && missing > 0 {
			short, among = max(short, missing), append(among, silent...)
		}
	}
	slices.Sort(among)
	return short, slices.Compact(among)
}

// Begin returns the committee that starts an exchange for keepers.
func (c Committee) Begin(keepers []wire.Peer) *Committee {
	return &Committee{Version: c.Version + 1, Keepers: slices.Sorted(slices.Values(keepers)), Former: c.Keepers, Full: c.Full}
}

// End returns the committee that ends the exchange under way.
func (c Committee) End() *Committee {
	return &Committee{Version: c.Version + 1, Keepers: c.Keepers, Full: c.Full}
}

// After returns the committee that follows an entry which proposes next, or nil. It needs nothing else of the
// ledger, so it can judge entries that are not yet applied. Only c's own Begin or End changes it. A leader makes
// those from what it has applied, so each change was kept before the next was proposed.
func (c Committee) After(next *Committee) Committee {
	if next == nil || next.Version != c.Version+1 {
		return c
	}
	ends := len(c.Former) > 0 && len(next.Former) == 0 && slices.Equal(next.Keepers, c.Keepers)
	begins := len(c.Former) == 0 && slices.Equal(next.Former, c.Keepers) && isCommittee(next.Keepers)
	if (ends || begins) && next.Full <= MaxKeepers {
		return *next
	}
	return c
}

func isCommittee(keepers []wire.Peer) bool {
	var last wire.Peer
	for _, p := range keepers {
		if p <= last || p.IsSealer() {
			return false
		}
		last = p
	}
	return len(keepers) > 0 && len(keepers) <= MaxKeepers
}
