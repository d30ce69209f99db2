package hearsay_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/hearsay"
	"github.com/shardroot/shardroot/verify"
)

const self wire.Peer = 1

// A telling is one node's notice, from the disk if the node is self. Its shards are given with their members.
type telling struct {
	from   wire.Peer
	epoch  uint64
	shards map[uint32][]wire.Peer
}

var (
	first   = map[uint32][]wire.Peer{0: {1, 2, 3}}
	second  = map[uint32][]wire.Peer{1: {1, 4, 5}}
	both    = map[uint32][]wire.Peer{0: {1, 2, 3}, 1: {1, 4, 5}}
	split   = map[uint32][]wire.Peer{0: {1, 2, 3}, 7: {1, 2, 3}}
	without = map[uint32][]wire.Peer{0: {2, 3, 6}}
	moved   = map[uint32][]wire.Peer{0: {1, 6, 7}}
)

// A registry has one sealer.
type registry struct {
	tb     testing.TB
	key    *verify.RegistryKey
	signer ed25519.PrivateKey
}

func newRegistry(tb testing.TB) *registry {
	g := &registry{tb: tb, signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	setup := committest.New(tb, scheme.Shape{Top: []int{2, 4}, Lower: []int{4, 4}})
	var err error
	g.key, err = verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{g.signer.Public().(ed25519.PublicKey)})
	g.must(err)
	return g
}

func (g *registry) must(err error) {
	g.tb.Helper()
	if err != nil {
		g.tb.Fatal(err)
	}
}

func (g *registry) notice(told telling) *wire.Notice {
	var log rootlogtest.Memory
	var header verify.Header
	for epoch := range told.epoch + 1 {
		header = verify.Header{Epoch: epoch, Root: new(commitment.Point).Bytes(), Time: time.UnixMilli(1)}
		g.must(log.Add(header))
	}
	head, err := rootlog.Head(told.epoch+1, log)
	g.must(err)
	signature, err := rootlog.Sign(g.key, g.signer, head)
	g.must(err)
	signed, err := rootlog.Assemble(g.key, header, head, []verify.Signature{signature}, log)
	g.must(err)
	n := &wire.Notice{Boot: wire.Boot(told.from), Epoch: told.epoch, SignedRoot: signed.Bytes()}
	for number, members := range told.shards {
		n.Shards = append(n.Shards, wire.SealedShard{ShardState: wire.ShardState{Shard: number, Members: members, PrimaryBoot: 1}})
	}
	wire.SignNotices(g.key.Origin(), g.signer, []*wire.Notice{n})
	return n
}

func TestWhatIsConfirmed(t *testing.T) {
	for _, test := range []struct {
		name     string
		tellings []telling
		want     string
	}{
		{"the node's own disk is no informant", []telling{{1, 5, first}}, ""},
		{"a member is", []telling{{1, 5, first}, {2, 5, first}}, "5[0]"},
		{"also one that is behind", []telling{{1, 5, first}, {2, 3, first}}, "5[0]"},
		{"a stranger is not", []telling{{1, 5, first}, {9, 5, nil}}, ""},
		{"the newest counts, in any order", []telling{{1, 3, first}, {2, 8, first}, {3, 5, first}}, "8[0]"},
		{"an empty disk learns its shards", []telling{{2, 8, first}, {4, 8, second}}, "8[0 1]"},
		{"each shard needs an informant", []telling{{1, 5, both}, {2, 5, first}}, "5[0]"},
		{"each has its own epoch", []telling{{1, 5, both}, {2, 6, first}, {4, 5, second}}, "5[1] 6[0]"},
		{"a split brings a half", []telling{{1, 5, first}, {2, 8, split}}, "8[0 7]"},
		{"a shard has left", []telling{{1, 5, first}, {3, 5, first}, {2, 8, without}}, "8[]"},
		{"and stays away", []telling{{1, 5, first}, {2, 8, without}, {9, 9, nil}, {3, 4, first}}, "8[] 9[]"},
		{"a former member shows a later epoch", []telling{{1, 5, first}, {2, 8, nil}}, "5[0] 8[]"},
		{"and is no informant once it is known to be one", []telling{{1, 5, first}, {2, 5, first}, {9, 8, moved}}, ""},
	} {
		g := newRegistry(t)
		r := hearsay.New(self, g.key)
		for _, told := range test.tellings {
			var err error
			if n := g.notice(told); told.from == self {
				_, err = r.Add(n)
			} else {
				_, err = r.Hear(told.from, &wire.Hearsay{Notices: []wire.Notice{*n}})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		var got []string
		for _, n := range r.Confirmed() {
			var numbers []uint32
			for _, s := range n.Shards {
				if numbers = append(numbers, s.Shard); s.PrimaryBoot != 0 {
					t.Errorf("%s: a boot may lead shard %d", test.name, s.Shard)
				}
			}
			slices.Sort(numbers)
			got = append(got, fmt.Sprintf("%d%v", n.Epoch, numbers))
		}
		if strings.Join(got, " ") != test.want {
			t.Errorf("%s: got %v, want %s", test.name, got, test.want)
		}
	}
}

func TestAFalseNoticeIsNoAnswer(t *testing.T) {
	g := newRegistry(t)
	for name, forge := range map[string]func(*wire.Notice){
		"cut":      func(n *wire.Notice) { n.Shards[0].Cut.Seq++ },
		"members":  func(n *wire.Notice) { n.Shards[0].Members = []wire.Peer{1, 2} },
		"pins":     func(n *wire.Notice) { n.Pins = []uint64{1} },
		"address":  func(n *wire.Notice) { n.Peers = []wire.PeerInfo{{ID: 3, Addr: "elsewhere"}} },
		"epoch":    func(n *wire.Notice) { n.Epoch, n.SignedRoot = 9, g.notice(telling{2, 9, nil}).SignedRoot },
		"root":     func(n *wire.Notice) { n.SignedRoot = g.notice(telling{2, 7, nil}).SignedRoot },
		"unsigned": func(n *wire.Notice) { n.Signature = nil },
		"signer": func(n *wire.Notice) {
			wire.SignNotices(g.key.Origin(), ed25519.NewKeyFromSeed([]byte(strings.Repeat("x", ed25519.SeedSize))), []*wire.Notice{n})
		},
		"registry": func(n *wire.Notice) { wire.SignNotices("another", g.signer, []*wire.Notice{n}) },
	} {
		r, n := hearsay.New(self, g.key), g.notice(telling{2, 8, first})
		_, _ = r.Add(g.notice(telling{1, 5, first}))
		forge(n)
		if _, err := r.Hear(2, &wire.Hearsay{Notices: []wire.Notice{*n}}); err == nil || r.Confirmed() != nil || r.Notices()[0].Epoch != 5 {
			t.Errorf("%s: got the error %v, and %d confirmed epochs", name, err, len(r.Confirmed()))
		}
	}
}

func TestNoticesAreToldOnceAndAnEmptyDiskTellsNothing(t *testing.T) {
	g := newRegistry(t)
	r, peer := hearsay.New(self, g.key), hearsay.New(2, g.key)
	if told := peer.Tell(wire.Hash{}); told != nil {
		t.Errorf("a node without notices tells %+v", told)
	}
	for _, step := range []struct {
		epoch   uint64
		notices int
	}{{5, 1}, {5, 0}, {6, 1}} {
		peer.Sealed(g.notice(telling{2, step.epoch, first}))
		told := peer.Tell(r.Stamp(2))
		if changed, err := r.Hear(2, told); err != nil || len(told.Notices) != step.notices || changed != (step.notices > 0) {
			t.Errorf("%+v: got %d notices, changed %v, %v", step, len(told.Notices), changed, err)
		}
	}
}

func TestAMissedCutNeedsTwoOtherCopies(t *testing.T) {
	g := newRegistry(t)
	r, shard := hearsay.New(self, g.key), &wire.ShardState{Members: first[0]}
	for _, step := range []struct {
		from       wire.Peer
		provesFrom uint64
		want       bool
	}{{2, 0, false}, {9, 0, false}, {3, 5, false}, {3, 4, true}} {
		_, _ = r.Hear(step.from, &wire.Hearsay{Notices: []wire.Notice{*g.notice(telling{2, 8, first})}, Proven: []wire.Proven{{Epoch: step.provesFrom}}})
		if got := r.ProvenElsewhere(shard, 4); got != step.want {
			t.Errorf("%+v: got %v", step, got)
		}
	}
}

func BenchmarkSignNotices(b *testing.B) {
	g := newRegistry(b)
	var notices []*wire.Notice
	for range wire.NoticesPerSignature {
		n := g.notice(telling{2, 8, first})
		n.Peers = slices.Repeat([]wire.PeerInfo{{Addr: "node-12345.example.org:7400"}}, 8)
		notices = append(notices, n)
	}
	for b.Loop() {
		wire.SignNotices("origin", g.signer, notices)
	}
}
