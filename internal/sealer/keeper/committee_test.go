package keeper

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func TestQuorums(t *testing.T) {
	var c Committee
	for k, want := range map[int][4]int{
		3: {2, 1, 3, 1}, 4: {3, 2, 3, 1}, 5: {3, 2, 4, 1}, 6: {4, 4, 4, 1}, 9: {5, 5, 6, 1}, 12: {7, 7, 8, 2}, 24: {13, 13, 16, 4},
	} {
		if got := [4]int{c.Keeping(k), c.Meeting(k), Founding(k), c.MayGoBack(k)}; got != want {
			t.Errorf("%d keepers: %v, want %v", k, got, want)
		}
	}
	for k := MinKeepers; k <= MaxKeepers; k++ {
		if c.Meeting(k)+Founding(k) <= k || c.Meeting(k) > k-2 || c.Keeping(k) != Majority(k) {
			t.Errorf("%d keepers: a founder can miss an entry, or two cannot be down", k)
		}
	}
}

func TestShrinkingLowersNoLimit(t *testing.T) {
	for full := 4; full <= MaxKeepers; full++ {
		for _, sealers := range []int{1, 3, 5, 7} {
			c, back := Committee{Full: full}, Committee{}.MayGoBack(full)
			for k := c.least(sealers); k <= full; k++ {
				for flaw, has := range map[string]bool{
					"fewer may go back":           c.Keeping(k)+Founding(k)-k <= back,
					"the sealers' marks count":    full > 5 && c.Meeting(k) < c.Keeping(k),
					"one node keeps an entry":     c.Meeting(k) < 2,
					"a quorum can spare nobody":   max(c.Keeping(k), Founding(k)) == k,
					"more must answer":            c.Keeping(k) > Majority(full),
					"copied machines can suffice": full > sealers && c.Keeping(k) <= Majority(sealers),
				} {
					if has {
						t.Errorf("%d keepers of %d, with %d sealers: %s", k, full, sealers, flaw)
					}
				}
			}
		}
	}
}

func among(peers ...wire.Peer) func(wire.Peer) bool {
	return func(p wire.Peer) bool { return slices.Contains(peers, p) }
}

func TestAnExchangeNeedsBothCommittees(t *testing.T) {
	first := Committee{}.After(Committee{}.Begin([]wire.Peer{3, 1, 2}))
	joint := first.After(first.Begin([]wire.Peer{3, 4, 5}))
	last := joint.After(joint.End())
	for _, c := range []struct {
		Committee
		agree []wire.Peer
		want  bool
	}{
		{Committee{}, []wire.Peer{1, 2, 3}, false},
		{first, []wire.Peer{1, 2}, true},
		{joint, []wire.Peer{1, 2, 3}, false},
		{joint, []wire.Peer{3, 4, 5}, false},
		{joint, []wire.Peer{1, 3, 4}, true},
		{last, []wire.Peer{4, 5}, true},
		{last, []wire.Peer{1, 2, 3}, false},
	} {
		if got := c.Has(Majority, among(c.agree...)); got != c.want {
			t.Errorf("%v with %v: %v, want %v", c.Committee, c.agree, got, c.want)
		}
	}
	if short, silent := joint.Lacks(Founding, among(1, 2, 3)); short != 2 || !slices.Equal(silent, []wire.Peer{4, 5}) {
		t.Errorf("it lacks %d of %v, want both newcomers", short, silent)
	}
	for name, c := range map[string]struct {
		Committee
		next *Committee
	}{
		"a swap at once":       {first, &Committee{Version: 2, Keepers: []wire.Peer{4, 5, 6}}},
		"a second exchange":    {joint, joint.Begin([]wire.Peer{6, 7, 8})},
		"a repeated beginning": {last, first.Begin([]wire.Peer{3, 4, 5})},
		"a stale end":          {last.After(last.Begin([]wire.Peer{3, 4, 5, 6})), joint.End()},
		"no keepers":           {first, first.Begin(nil)},
		"one keeper twice":     {first, first.Begin([]wire.Peer{1, 1, 2})},
		"a sealer":             {first, first.Begin([]wire.Peer{1, 2, wire.Sealer(1)})},
	} {
		if got := c.After(c.next); !reflect.DeepEqual(got, c.Committee) {
			t.Errorf("%s was taken: %v", name, got)
		}
	}
}

// spread returns processes in domains of their own, so many in each site.
func spread(counts ...int) (all []wire.PeerInfo) {
	for site, count := range counts {
		for range count {
			all = append(all, wire.PeerInfo{ID: wire.Node(len(all) + 1), Domain: fmt.Sprint(len(all)), Site: fmt.Sprint(site)})
		}
	}
	return all
}

func TestKeepersOutliveTheSitesThatTheSealersDo(t *testing.T) {
	for _, c := range []struct{ sealers, nodes, want []int }{
		{[]int{3}, []int{3}, []int{3}},
		{[]int{3}, []int{100}, []int{24}},
		{[]int{2, 2, 1}, []int{3, 3, 3}, []int{3, 3, 3}},
		{[]int{2, 2, 1}, []int{100, 50, 9}, []int{8, 8, 8}},
		{[]int{1, 1, 1}, []int{20, 3, 2}, []int{2, 2, 2}},
		{[]int{1, 1, 1}, []int{2, 2, 1}, []int{2, 2, 1}},
		{[]int{1, 1, 1}, []int{9, 1, 1}, []int{1, 1, 1}},
		{[]int{2, 1}, []int{16, 100}, []int{16, 8}},
		{[]int{2, 1}, []int{4, 4}, []int{4, 2}},
		{[]int{2, 1}, []int{1, 4}, []int{1, 4}},
	} {
		var candidates []Candidate
		for _, p := range spread(c.nodes...) {
			candidates = append(candidates, Candidate{PeerInfo: &p})
		}
		got := make([]int, len(c.nodes))
		for _, chosen := range (Committee{}).Choose(candidates, spread(c.sealers...), 0) {
			got[chosen.Site[0]-'0']++
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("sealers %v and nodes %v: keepers %v, want %v", c.sealers, c.nodes, got, c.want)
		}
	}
}

func TestAKeeperCanMakeNothingUp(t *testing.T) {
	setup := committest.New(t, committest.Small())
	signer := func(seed byte) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	}
	key, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{signer(1).Public().(ed25519.PublicKey)})
	if err != nil {
		t.Fatal(err)
	}
	notary := func(seed byte) *Notary { return NewNotary(func() *verify.RegistryKey { return key }, signer(seed)) }
	at := wire.LogMark{Ballot: wire.Ballot{Count: 2, Founder: 7}, Index: 9, Hash: wire.Hash{1}}
	good := wire.Register{Prepared: notary(1).Prepare(1, wire.Ballot{Count: 3}).Prepared, Mark: notary(1).Mark(at).Mark}
	if !notary(2).Check(&good, nil) || !notary(2).Check(new(wire.Register), nil) {
		t.Error("a true register is refused")
	}
	for name, forge := range map[string]func(*wire.Register){
		"promise":             func(r *wire.Register) { r.Prepared.Ballot.Count++ },
		"ballot":              func(r *wire.Register) { r.Mark.Ballot.Founder++ },
		"index":               func(r *wire.Register) { r.Mark.Index++ },
		"hash":                func(r *wire.Register) { r.Mark.Hash[0]++ },
		"signer":              func(r *wire.Register) { r.Mark = notary(3).Mark(at).Mark },
		"promise as the mark": func(r *wire.Register) { r.Mark = r.Prepared },
	} {
		r := good
		if forge(&r); notary(2).Check(&r, nil) {
			t.Errorf("a false %s is taken", name)
		}
	}
}
