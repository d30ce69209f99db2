package daemon

import (
	"crypto/ed25519"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// A lineage is a registry whose third seat went from signer 2 to 3, and then to 4.
type lineage struct {
	*testing.T
	signers []ed25519.PrivateKey
	keys    []*verify.RegistryKey // after each succession
	seats   [][]wire.PeerInfo
	forged  *verify.RegistryKey // names signer 5
}

func newLineage(t *testing.T) *lineage {
	l, setup := &lineage{T: t}, committest.New(t, committest.Small())
	var public []ed25519.PublicKey
	for i := range byte(6) {
		l.signers = append(l.signers, ed25519.NewKeyFromSeed(slices.Repeat([]byte{i}, ed25519.SeedSize)))
		public = append(public, l.signers[i].Public().(ed25519.PublicKey))
	}
	must := func(key *verify.RegistryKey, err error) *verify.RegistryKey {
		l.check(err)
		return key
	}
	l.forged = must(verify.NewRegistryKey(setup.Params, setup.VerifyingKey, public[3:]))
	l.keys = append(l.keys, must(verify.NewRegistryKey(setup.Params, setup.VerifyingKey, public[:3])))
	for n := range 2 {
		next := verify.Succession{Epoch: uint64(9 + n), Sealers: []ed25519.PublicKey{public[0], public[1], public[3+n]}}
		for _, signer := range l.signers[:2] {
			signature, err := rootlog.SignSuccession(l.keys[n], signer, next.Epoch, next.Sealers)
			l.check(err)
			next.Signatures = append(next.Signatures, signature)
		}
		l.keys = append(l.keys, must(l.keys[n].Succeed(next)))
	}
	for n := range byte(3) {
		l.seats = append(l.seats, []wire.PeerInfo{
			{ID: wire.Sealer(1), Key: wire.Hash{1}}, {ID: wire.Sealer(2), Key: wire.Hash{2}}, {ID: wire.Sealer(3), Key: wire.Hash{3 + n}, Tenure: uint32(n)},
		})
	}
	return l
}

func (l *lineage) check(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *lineage) open(folder *registry.Process) *gate {
	g, err := newGate(folder, slog.New(slog.DiscardHandler))
	l.check(err)
	return g
}

func (l *lineage) firstFolder() *gate {
	return l.open(&registry.Process{Dir: l.TempDir(), Self: wire.PeerInfo{ID: wire.Node(1)}, Settings: wire.Settings{RegistryKey: l.keys[0].Bytes(), Sealers: l.seats[0]}})
}

// restart returns a gate that knows what g has saved.
func (l *lineage) restart(g *gate) *gate {
	folder := &registry.Process{Dir: g.current().Dir}
	data, err := os.ReadFile(folder.Path("process.json"))
	l.check(err)
	l.check(json.Unmarshal(data, folder))
	return l.open(folder)
}

func (l *lineage) introduction(signer int, key *verify.RegistryKey, seats []wire.PeerInfo, leading bool) *wire.Introduction {
	i := &wire.Introduction{RegistryKey: key.Bytes(), Sealers: seats, Leading: leading}
	i.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(l.signers[signer], i.Text()))
	return i
}

func (l *lineage) wantSeats(g *gate, want []wire.PeerInfo) {
	l.Helper()
	if got := g.current().Settings.Sealers; !slices.Equal(got, want) {
		l.Fatalf("seats = %v, want %v", got, want)
	}
}

func TestOnlyAPresentSealerIntroducesTheOthers(t *testing.T) {
	l := newLineage(t)
	for name, c := range map[string]struct {
		key, knows *verify.RegistryKey
		signer     int
		good       bool
	}{
		"a successor": {l.keys[1], l.keys[0], 3, true},
		"a successor, to one that knows the last": {l.keys[2], l.keys[1], 4, true},
		"the sealer that it replaced":             {l.keys[1], l.keys[0], 2, false},
		"a stranger":                              {l.keys[1], l.keys[0], 5, false},
		"a stranger with a key of its own":        {l.forged, l.keys[0], 5, false},
		"a retired founder, to a live node":       {l.keys[0], l.keys[1], 2, false},
		"a retired successor, to a live node":     {l.keys[1], l.keys[2], 3, false},
	} {
		g, i := l.firstFolder(), l.introduction(c.signer, c.key, l.seats[2], false)
		g.machineKey.Store(new(func() *verify.RegistryKey { return c.knows }))
		if _, err := g.meet(i); (err == nil) != c.good {
			t.Errorf("%s: got %v", name, err)
		}
		otherSeats, leading := *i, *i
		otherSeats.Sealers, leading.Leading = l.seats[1], true
		for _, changed := range []*wire.Introduction{&otherSeats, &leading} {
			if _, err := g.meet(changed); err == nil {
				t.Errorf("%s: another text passed under the same signature", name)
			}
		}
	}
}

func TestALeaderUndoesWhatARetiredSealerToldAFirstFolder(t *testing.T) {
	l := newLineage(t)
	lies := slices.Clone(l.seats[1])
	for i := range lies {
		lies[i].Key, lies[i].Tenure = lies[2].Key, 1000
	}
	retired := l.introduction(3, l.keys[1], lies, true)
	for name, mislead := range map[string]func(*gate){
		"in an introduction": func(g *gate) {
			_, err := g.meet(retired)
			l.check(err)
		},
		"in a notice with the newest root": func(g *gate) {
			g.machineKey.Store(new(func() *verify.RegistryKey { return l.keys[2] }))
			g.newestKey()
			g.learn(lies)
		},
	} {
		g := l.firstFolder()
		mislead(g)
		g = l.restart(g)
		l.wantSeats(g, lies)
		if misled, err := g.meet(l.introduction(4, l.keys[2], l.seats[2], true)); !misled || err != nil {
			t.Fatalf("%s: misled = %v, %v", name, misled, err)
		}
		g = l.restart(g)
		if _, err := g.meet(retired); err == nil {
			t.Errorf("%s: the retired sealer was believed again", name)
		}
		l.wantSeats(g, l.seats[2])
	}
}

func TestASealerThatIsBehindOrMisledChangesNoSeat(t *testing.T) {
	l := newLineage(t)
	g, lies := l.firstFolder(), slices.Clone(l.seats[1])
	lies[2].Tenure = 1000
	for _, i := range []*wire.Introduction{
		l.introduction(0, l.keys[2], l.seats[2], true),
		l.introduction(0, l.keys[1], l.seats[1], true),
		l.introduction(0, l.keys[2], l.seats[1], false),
		l.introduction(0, l.keys[2], lies, false),
		l.introduction(0, l.keys[1], lies, true),
	} {
		if misled, err := g.meet(i); misled || err != nil {
			t.Fatalf("misled = %v, %v", misled, err)
		}
		l.wantSeats(g, l.seats[2])
	}
}

func TestSeatsThatCouldNotBeSavedAreSavedLater(t *testing.T) {
	l := newLineage(t)
	g := l.firstFolder()
	synctest.Test(t, func(t *testing.T) {
		go g.keep(t.Context(), time.Second)
		l.check(os.Remove(g.current().Dir))
		g.learn(l.seats[1])
		time.Sleep(1500 * time.Millisecond)
		l.check(os.Mkdir(g.current().Dir, 0o700))
		time.Sleep(time.Second)
	})
	l.wantSeats(l.restart(g), l.seats[1])
}

func TestOnlyASuccessorInItsOwnRegistryRetiresASealer(t *testing.T) {
	self := wire.PeerInfo{ID: wire.Sealer(1), Key: wire.Hash{1}}
	sealer := &registry.Process{Self: self, Settings: wire.Settings{RegistryKey: []byte("ours")}}
	for name, c := range map[string]struct {
		key     string
		seat    wire.PeerInfo
		retired bool
	}{
		"a successor":                  {"ours", wire.PeerInfo{ID: self.ID, Key: wire.Hash{2}, Tenure: 1}, true},
		"itself at another address":    {"ours", wire.PeerInfo{ID: self.ID, Key: self.Key, Tenure: 1}, false},
		"another seat's successor":     {"ours", wire.PeerInfo{ID: wire.Sealer(2), Key: wire.Hash{2}, Tenure: 1}, false},
		"another registry's successor": {"theirs", wire.PeerInfo{ID: self.ID, Key: wire.Hash{2}, Tenure: 1}, false},
	} {
		other := &registry.Process{Settings: wire.Settings{RegistryKey: []byte(c.key), Sealers: []wire.PeerInfo{c.seat}}}
		if got := knownRetired(sealer, []*registry.Process{other}); got != c.retired {
			t.Errorf("%s: retired = %v", name, got)
		}
	}
}

func TestOnlyThoseThatTwoPassesInARowMissAreVisited(t *testing.T) {
	dead, alive := wire.PeerInfo{ID: wire.Node(1)}, wire.PeerInfo{ID: wire.Node(2)}
	var missed suspects
	for i, pass := range []struct{ missing, want []wire.PeerInfo }{
		{[]wire.PeerInfo{dead}, nil},
		{[]wire.PeerInfo{dead, alive}, []wire.PeerInfo{dead}}, // The sealer wakes.
		{[]wire.PeerInfo{dead}, []wire.PeerInfo{dead}},
		{[]wire.PeerInfo{alive}, nil},
	} {
		if got := missed.confirm(pass.missing); !slices.Equal(got, pass.want) {
			t.Errorf("pass %d visits %v, want %v", i, got, pass.want)
		}
	}
}
