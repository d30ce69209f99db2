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
