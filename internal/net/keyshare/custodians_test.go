package keyshare

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func fiveSealers(hosts ...string) (all []wire.PeerInfo) {
	for i, host := range hosts {
		all = append(all, wire.PeerInfo{ID: wire.Sealer(i + 1), Addr: fmt.Sprint(host, ":", 7400+i)})
	}
	return all
}

func TestSealersThatShareAMachineKeepEverything(t *testing.T) {
	for _, hosts := range [][]string{{"a", "b", "c", "a", "b"}, {"a", "b", "c", "d", "A."}} {
		if got := Custodians(fiveSealers(hosts...), 7); len(got) != 5 {
			t.Errorf("on %v: got %v, want all five", hosts, got)
		}
	}
}

func TestSharesOutlastAnyTwoSealers(t *testing.T) {
	const numbers = 20
	shape, err := scheme.ShapeFor(numbers/2, 4)
	if err != nil {
		t.Fatal(err)
	}
	disk, seats := vfs.NewMem(), fiveSealers("a", "b", "c", "d", "e")
	manifest, err := setup.Generate(t.Context(), disk, wire.Sealer(1).String(), scheme.Params{Shape: shape}, nil)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{holders: map[wire.Peer]*Holder{}, refusals: map[wire.Peer]error{}, asked: map[wire.Peer]int{}}
	for _, p := range seats {
		w.refusals[p.ID] = errors.New("not started")
	}
	open := func(id wire.Peer, dir string) *setup.Folder {
		h := NewHolder(id, func(to wire.Peer, m wire.Message) (wire.Message, error) { return w.call(id, to, m) }, slog.New(slog.DiscardHandler))
		h.Learn(seats)
		hash := manifest.Hash()
		folder, err := h.Open(t.Context(), disk, dir, hash[:])
		if err != nil {
			t.Fatal(err)
		}
		delete(w.refusals, id)
		if w.holders[id] = h; id.IsSealer() {
			h.Complete(t.Context())
		}
		return folder
	}
	// The first has all of it, as in a registry of v0.1.0, until it is replaced.
	for _, p := range slices.Concat(seats, seats[:1]) {
		dir := p.ID.String()
		if w.holders[p.ID] != nil {
			dir += "-replaced"
		}
		open(p.ID, dir)
		held, _ := disk.List(dir + "/slices")
		if dir != wire.Sealer(1).String() && len(held) > shape.Shards()*3/5+3 {
			t.Errorf("%s holds %d of %d slices", dir, len(held), shape.Shards())
		}
	}
	for a := range seats {
		for b := range a {
			w.refusals = map[wire.Peer]error{seats[a].ID: errors.New("no route"), seats[b].ID: errors.New("no route")}
			node := open(wire.Node(1), fmt.Sprint("node-", a, b))
			for shard := range uint32(shape.Shards()) {
				if _, err := node.Slice(shard); err != nil {
					t.Fatalf("without %v and %v: %v", seats[a].ID, seats[b].ID, err)
				}
			}
		}
	}
}
