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
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/verify"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// firstGate returns the gate of a node's first folder, and its only sealer's word that it has moved.
func firstGate(t *testing.T) (*gate, *wire.Introduction) {
	setup, signer := committest.New(t, committest.Small()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{signer.Public().(ed25519.PublicKey)})
	check(t, err)
	seat := wire.PeerInfo{ID: wire.Sealer(1), Addr: "a:4", Key: wire.Hash{1}}
	g, err := newGate(&registry.Process{
		Dir: t.TempDir(), Self: wire.PeerInfo{ID: wire.Node(1), Addr: "a:1", URL: "http://a:2", WriteURL: "https://a:3", Key: wire.Hash{2}},
		Settings: wire.Settings{RegistryKey: key.Bytes(), Sealers: []wire.PeerInfo{seat}},
	}, slog.New(slog.DiscardHandler))
	check(t, err)
	seat.Addr, seat.Tenure = "b:4", 1
	return g, seating.Sign(key, []wire.PeerInfo{seat}, signer)
}

// restart returns a gate that knows what g has saved.
func restart(t *testing.T, g *gate) *gate {
	folder := &registry.Process{Dir: g.current().Dir}
	data, err := os.ReadFile(folder.Path("process.json"))
	check(t, err)
	check(t, json.Unmarshal(data, folder))
	g, err = newGate(folder, g.log)
	check(t, err)
	return g
}

func TestSeatsThatCouldNotBeSavedAreSavedLater(t *testing.T) {
	g, word := firstGate(t)
	synctest.Test(t, func(t *testing.T) {
		go g.keep(t.Context(), time.Second)
		check(t, os.Remove(g.current().Dir))
		check(t, g.seats.Hear(word))
		g.learn(nil)
		time.Sleep(1500 * time.Millisecond)
		check(t, os.Mkdir(g.current().Dir, 0o700))
		time.Sleep(time.Second)
	})
	g = restart(t, g)
	if got := g.current().Settings.Sealers; !slices.Equal(got, word.Sealers) {
		t.Errorf("seats = %v, want %v", got, word.Sealers)
	}
	if got := g.seats.Introduction(); got == nil || got.Signature != word.Signature {
		t.Errorf("the seats rest on %v, want %v", got, word)
	}
}

func TestAnUnsignedWordChangesNoSeat(t *testing.T) {
	g, _ := firstGate(t)
	want, lie := g.current().Settings.Sealers, wire.PeerInfo{ID: wire.Sealer(1), Addr: "x:9", Key: wire.Hash{9}, Tenure: 1000}
	if got := g.learn([]wire.PeerInfo{lie}); !slices.Equal(got, want) {
		t.Errorf("peers = %v, want %v", got, want)
	}
	if g.admit(lie.ID, lie.Key) == nil || g.admit(want[0].ID, want[0].Key) != nil {
		t.Error("the seat has another key")
	}
}

func TestAFalseWordOnANodesAddressKeepsItsPortsAndIsUndone(t *testing.T) {
	g, _ := firstGate(t)
	self := g.current().Self
	g.learn([]wire.PeerInfo{{ID: self.ID, Key: self.Key, Addr: "x:7", URL: "http://x:8", Tenure: 1000}})
	g = restart(t, g)
	if got, want := g.current().Self, (wire.PeerInfo{ID: self.ID, Key: self.Key, Addr: "x:1", URL: "http://x:2", WriteURL: "https://x:3"}); got != want {
		t.Errorf("after the false word, self = %v, want %v", got, want)
	}
	g.learn([]wire.PeerInfo{self})
	if got := restart(t, g).current().Self; got != self {
		t.Errorf("after the true word, self = %v, want %v", got, self)
	}
}

func TestNoWordLeavesANodeListeningWhereNoSealerCanReachIt(t *testing.T) {
	g, _ := firstGate(t)
	self := g.current().Self
	for _, host := range []string{"localhost", "127.0.0.9", "[::1]"} {
		g.learn([]wire.PeerInfo{{ID: self.ID, Key: self.Key, Addr: host + ":1", URL: "http://" + host + ":2"}})
		if got := g.current().Self; got != self {
			t.Errorf("self = %v, want %v", got, self)
		}
	}
}

func signer(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{n}, ed25519.SeedSize))
}

// succeeded returns the key of a registry that was founded by the signers a, b and 2, and
// that key after signer 3 has taken the third seat.
func succeeded(t *testing.T, a, b byte) (first, next *verify.RegistryKey) {
	public := func(n byte) ed25519.PublicKey { return signer(n).Public().(ed25519.PublicKey) }
	setup := committest.New(t, committest.Small())
	first, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{public(a), public(b), public(2)})
	check(t, err)
	succession := verify.Succession{Epoch: 9, Sealers: []ed25519.PublicKey{public(a), public(b), public(3)}}
	for _, n := range []byte{a, b} {
		signature, err := rootlog.SignSuccession(first, signer(n), succession.Epoch, succession.Sealers)
		check(t, err)
		succession.Signatures = append(succession.Signatures, signature)
	}
	next, err = first.Succeed(succession)
	check(t, err)
	return first, next
}

// seatsWith returns three seats, of which the last is as given.
func seatsWith(key byte, tenure uint32) []wire.PeerInfo {
	return []wire.PeerInfo{{ID: wire.Sealer(1), Key: wire.Hash{10}}, {ID: wire.Sealer(2), Key: wire.Hash{11}}, {ID: wire.Sealer(3), Key: wire.Hash{key}, Tenure: tenure}}
}

func foundingGate(t *testing.T, key *verify.RegistryKey) *gate {
	g, err := newGate(&registry.Process{
		Dir: t.TempDir(), Self: wire.PeerInfo{ID: wire.Node(1)}, Settings: wire.Settings{RegistryKey: key.Bytes(), Sealers: seatsWith(12, 0)},
	}, slog.New(slog.DiscardHandler))
	check(t, err)
	return g
}

func TestARestartLeavesALieOpenToCorrectionAndKeepsThat(t *testing.T) {
	first, next := succeeded(t, 0, 1)
	lie, truth := seating.Sign(first, seatsWith(99, 1000), signer(2)), seating.Sign(next, seatsWith(13, 1), signer(0))
	g := foundingGate(t, first)
	restartWith := func(want *wire.Introduction) {
		t.Helper()
		g.learn(nil)
		if g = restart(t, g); !slices.Equal(g.seats.Seats(), want.Sealers) {
			t.Fatalf("seats = %v, want %v", g.seats.Seats(), want.Sealers)
		}
	}
	truth.Signature.Also[0] = seating.Sign(next, truth.Sealers, signer(1)).Signature.By
	check(t, g.seats.Recall(lie)) // It was heard in format 4.
	restartWith(lie)
	if !g.seats.Unconfirmed() {
		t.Error("a restart has confirmed the lie")
	}
	check(t, g.seats.Hear(truth))
	restartWith(truth)
	if g.seats.Hear(lie) == nil {
		t.Error("the retired sealer was believed again")
	}
	if restartWith(truth); g.seats.Introduction().Signature != truth.Signature {
		t.Error("the folder has lost a signature of the seats")
	}
}

func TestOnlyASuccessorInItsOwnRegistryRetiresASealer(t *testing.T) {
	first, next := succeeded(t, 0, 1)
	theirFirst, theirNext := succeeded(t, 4, 5) // Its third seat even has the same signers.
	for name, c := range map[string]struct {
		neighbours *verify.RegistryKey
		word       *wire.Introduction
		signer     byte
		retired    bool
	}{
		"a successor":                  {first, seating.Sign(next, seatsWith(13, 1), signer(3)), 2, true},
		"itself at another address":    {first, seating.Sign(first, seatsWith(12, 1), signer(0)), 2, false},
		"another seat's successor":     {first, seating.Sign(next, seatsWith(13, 1), signer(3)), 1, false},
		"another registry's successor": {theirFirst, seating.Sign(theirNext, seatsWith(13, 1), signer(3)), 2, false},
	} {
		g, neighbour := foundingGate(t, first), foundingGate(t, c.neighbours)
		check(t, neighbour.seats.Recall(c.word))
		neighbour.learn(nil)
		word, err := restart(t, neighbour).current().Heard()
		check(t, err)
		if err := g.seats.Hear(word); (err == nil) != (c.neighbours == first) {
			t.Errorf("%s: got %v", name, err)
		}
		if got := g.seats.Retired(signer(c.signer)); got != c.retired {
			t.Errorf("%s: retired = %v", name, got)
		}
	}
}
