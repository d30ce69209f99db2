package neighbours

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// All hosts here are addresses, which are neither looked up nor reached.
func TestProcessesOnOneMachineFindEachOther(t *testing.T) {
	registry := rand.Text()
	describe := func(registry string, id wire.Peer, host, domain string) Neighbour {
		self := wire.PeerInfo{ID: id, Addr: host + ":1", Domain: domain}
		rand.Read(self.Key[:])
		n, _ := Describe(t.Context(), registry, self)
		return n
	}
	first := describe(registry, 1, "192.0.2.1", "a")
	announced, err := first.Announce()
	if err != nil {
		t.Fatal(err)
	}
	for host, want := range map[string]bool{"192.0.2.2": true, "127.0.0.2": false, "127.0.0.1": false} {
		if got := slices.Contains(Find(t.Context(), host), first); got != want {
			t.Errorf("a joiner at %s finds it: %v", host, got)
		}
	}
	for name, c := range map[string]struct {
		other Neighbour
		want  bool
	}{
		"another name and domain":  {describe(registry, 2, "192.0.2.2", "b"), true},
		"another name, one domain": {describe(registry, 2, "192.0.2.2", "a"), false},
		"another registry":         {describe("other", 2, "192.0.2.2", "b"), false},
		"a sealer":                 {describe(registry, wire.Sealer(1), "192.0.2.2", "b"), false},
		"a machine of a trial":     {describe(registry, 2, "127.0.0.2", "b"), false},
	} {
		if got := first.Splits(c.other); got != c.want {
			t.Errorf("%s splits the machine: %v", name, got)
		}
	}
	if err := announced.Close(); err != nil || slices.Contains(first.Beside(), first) {
		t.Errorf("it is still found after its end: %v", err)
	}
}

func FuzzSocketList(f *testing.F) {
	f.Add("0000000000000000: 00000002 00000000 00000000 0002 01 12345 " + prefix + "AAAA\n")
	f.Fuzz(func(t *testing.T, list string) {
		if slices.ContainsFunc(parse(list, digest{1}), func(n Neighbour) bool { return n.Machine != digest{1} }) {
			t.Error("one of another machine was found")
		}
	})
}
