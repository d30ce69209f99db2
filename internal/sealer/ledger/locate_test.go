package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func joinWith(digest byte) wire.Amendment {
	return wire.Amendment{Join: &wire.Join{Digest: wire.Hash{digest}, Key: wire.Hash{9, digest}}}
}

func TestInvitationsForOneHostShareItsDomainInAnyOrder(t *testing.T) {
	named, plain := invite(1, wire.PeerInfo{Addr: "new:1", Domain: "rack", Site: "east"}), invite(2, wire.PeerInfo{Addr: "NEW:2"})
	for i, steps := range [][]wire.Amendment{
		{named, plain, joinWith(1), joinWith(2)},
		{named, plain, joinWith(2), joinWith(1)},
		{plain, named, joinWith(2), joinWith(1)},
		{named, joinWith(1), plain, joinWith(2)},
	} {
		l := started(t)
		for _, step := range steps {
			amend(t, l, step, "")
		}
		for _, n := range l.Nodes[len(l.Nodes)-2:] {
			if n.Domain != "rack" || n.Site != "east" {
				t.Errorf("order %d: %s is in the domain %q and the site %q, want rack and east", i, n.Addr, n.Domain, n.Site)
			}
		}
	}
}

func TestAHostCannotJoinASecondDomain(t *testing.T) {
	l := started(t)
	amend(t, l, invite(1, wire.PeerInfo{Addr: "new:1", Domain: "mistaken"}), "")
	amend(t, l, invite(2, wire.PeerInfo{Addr: "new:2", Domain: "rack"}), "")
	amend(t, l, joinWith(2), "")
	amend(t, l, joinWith(1), "cannot also be in")
	amend(t, l, invite(3, wire.PeerInfo{Addr: "new:3", Domain: "third"}), "cannot also be in")
}

func TestAProcessCannotMoveOntoAHostOfAnotherDomain(t *testing.T) {
	type hosts map[wire.Peer]string
	first, second := wire.Sealer(1), wire.Sealer(2)
	for name, c := range map[string]struct {
		moves   []hosts
		refusal string // of the last
	}{
		"a node onto another's host":        {[]hosts{{1: "two"}}, `failure domain "b"`},
		"under another spelling":            {[]hosts{{1: "TWO."}}, `failure domain "b"`},
		"a sealer onto another's host":      {[]hosts{{first: "four"}}, `failure domain "d"`},
		"a node onto a sealer's host":       {[]hosts{{2: "four"}}, `failure domain "d"`},
		"two machines onto one new host":    {[]hosts{{1: "new"}, {2: "new"}}, `failure domain "a"`},
		"both in one request":               {[]hosts{{1: "new", 2: "new"}}, `failure domain "a"`},
		"a machine to a new host":           {[]hosts{{1: "new", first: "new"}}, ""},
		"its processes in turn":             {[]hosts{{1: "new"}, {first: "new"}}, ""},
		"onto a host of its own domain":     {[]hosts{{2: "five"}}, ""},
		"onto a host that has been left":    {[]hosts{{2: "new"}, {1: "two"}}, ""},
		"a host that stands in for several": {[]hosts{{3: "new", 4: "new"}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			g := genesis()
			for i, host := range []string{"one", "two", "trial", "trial", "five"} {
				g.Nodes[i].Addr = fmt.Sprint(host, ":", i)
			}
			g.Sealers = []wire.PeerInfo{{ID: first, Addr: "one:8", Domain: "a"}, {ID: second, Addr: "four:9", Domain: "d"}}
			l, err := Found(params, g)
			if err != nil {
				t.Fatal(err)
			}
			for i, move := range c.moves {
				var a wire.Amendment
				for _, id := range slices.Sorted(maps.Keys(move)) {
					p, _ := l.Peer(id)
					p.Addr = move[id] + p.Addr[strings.Index(p.Addr, ":"):]
					a.Nodes = append(a.Nodes, p)
				}
				if i < len(c.moves)-1 {
					amend(t, l, a, "")
				} else {
					amend(t, l, a, c.refusal)
				}
			}
		})
	}
}

func TestANewMachineDoesNotInheritTheDomainOfOneThatMovedAway(t *testing.T) {
	for _, domain := range []string{"own", "old"} {
		l := started(t)
		amend(t, l, invite(1, wire.PeerInfo{Addr: "old:1"}), "")
		amend(t, l, joinWith(1), "")
		amend(t, l, invite(2, wire.PeerInfo{Addr: "old:2"}), "")
		moved := l.Nodes[len(l.Nodes)-1].PeerInfo
		moved.Addr = "new:1"
		amend(t, l, wire.Amendment{Nodes: []wire.PeerInfo{moved}}, "")
		amend(t, l, joinWith(2), "now at new")
		amend(t, l, invite(3, wire.PeerInfo{Addr: "old:3"}), "now at new")

		amend(t, l, invite(4, wire.PeerInfo{Addr: "old:4", Domain: domain}), "")
		amend(t, l, joinWith(2), "")
		amend(t, l, joinWith(4), "")
		amend(t, l, invite(5, wire.PeerInfo{Addr: "old:5"}), "")
		amend(t, l, joinWith(5), "")
		for _, n := range l.Nodes[len(l.Nodes)-3:] {
			if n.Domain != domain {
				t.Errorf("%s is in the domain %q, want %q", n.Addr, n.Domain, domain)
			}
		}
	}
}

func TestAJoinerTakesTheDomainOfItsNeighboursInAFolder(t *testing.T) {
	l := started(t)
	for i, step := range []struct {
		place         wire.PeerInfo
		beside        byte
		want, refusal string
	}{
		{wire.PeerInfo{Addr: "new:1", Domain: "rack"}, 0, "rack", ""},
		{wire.PeerInfo{Addr: "new.example:2"}, 1, "rack", ""},
		{wire.PeerInfo{Addr: "10.0.0.7:3", Domain: "other"}, 2, "rack", "this machine is also new.example"},
		{wire.PeerInfo{Addr: "liar:1"}, 99, "liar", ""},
		{wire.PeerInfo{Addr: "liar:2"}, 1, "liar", ""},
	} {
		join := joinWith(byte(i + 1))
		join.Join.Beside = []wire.Hash{joinWith(step.beside).Join.Key}
		amend(t, l, invite(byte(i+1), step.place), "")
		amend(t, l, join, step.refusal)
		if got := l.Nodes[len(l.Nodes)-1].Domain; got != step.want {
			t.Errorf("after %s, the last node is in %q, want %q", step.place.Addr, got, step.want)
		}
	}
}

func TestAnArchiveHoldsItsMachineToADomain(t *testing.T) {
	l := started(t)
	l.Format = release.Five
	for i, step := range []struct {
		place         wire.PeerInfo
		beside        byte
		want, refusal string
	}{
		{place: wire.PeerInfo{ID: wire.NewArchive, Addr: "new:1", Domain: "rack", Site: "east"}},
		{place: wire.PeerInfo{Addr: "new:2", Domain: "other"}, refusal: "cannot also be in"},
		{place: wire.PeerInfo{Addr: "new.example:3"}, beside: 1, want: "rack east"},
		{place: wire.PeerInfo{Addr: "new:4"}, want: "rack east"},
		{place: wire.PeerInfo{ID: wire.NewArchive, Addr: "cold:1"}},
	} {
		if amend(t, l, invite(byte(i+1), step.place), step.refusal); step.refusal != "" {
			continue
		}
		join := joinWith(byte(i + 1))
		join.Join.Beside = []wire.Hash{joinWith(step.beside).Join.Key}
		amend(t, l, join, "")
		if n := l.Nodes[len(l.Nodes)-1]; step.want != "" && n.Domain+" "+n.Site != step.want {
			t.Errorf("%s is in %q and %q, want %s", n.Addr, n.Domain, n.Site, step.want)
		}
	}
	moved := l.Archives[0].PeerInfo
	moved.Addr = "cold:2"
	amend(t, l, wire.Amendment{Nodes: []wire.PeerInfo{moved}}, `failure domain "cold"`)
}

func TestAnArchiveThatWasMisplacedInFormatFourMisplacesNoNode(t *testing.T) {
	l := started(t)
	l.Format = release.Five - 1
	for i, place := range []wire.PeerInfo{{ID: wire.NewArchive, Addr: "new:1"}, {Addr: "new:2", Domain: "rack"}, {Addr: "new:3"}} {
		if i == 2 {
			l.Format = release.Five
		}
		amend(t, l, invite(byte(i+1), place), "")
		amend(t, l, joinWith(byte(i+1)), "")
	}
	if got := l.Nodes[len(l.Nodes)-1].Domain; got != "rack" {
		t.Errorf("the second node is in %q, want rack", got)
	}
}
