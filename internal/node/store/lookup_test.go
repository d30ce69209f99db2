package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestACrestSparesNoCheckOfTheCellsThatAProofShows(t *testing.T) {
	const records = 100
	s := openStore(t, vfs.NewMem(), testOptions(2*records, 16, 16))
	var writes []wire.Write
	for i := range records {
		writes = append(writes, wire.Write{Key: numbered(i), Value: []byte{byte(i)}})
	}
	v := seal(t, s, s.Empty(0, nil, nil), writes)
	slot, p, tree, err := s.PageTree(new(PageRoom), v, numbered(0))
	check(t, err)
	var crest page.Crest
	crest.Take(tree, v.values.Get(slot))
	usesCrest := func(i int) bool {
		l := []Lookup{{Version: v, Key: p.Records[i].Key, Crest: &crest}}
		defer s.Look(l)()
		if want := p.Cell(i); l[0].Err != nil || l[0].Index != i || l[0].Cell.Hash() != want.Hash() {
			t.Fatalf("cell %d: got %+v", i, l[0])
		}
		return l[0].Crest != nil
	}
	for i := range records {
		if !usesCrest(i) {
			t.Errorf("cell %d was found without the crest", i)
		}
	}
	cached := s.cache.shard(0).pages[slot].entries
	cached.Rest().Leaf()[20] ^= 1
	if usesCrest(0) {
		t.Error("a path was made from a damaged leaf")
	}
}

func TestAHastyLookupWaitsForNoJob(t *testing.T) {
	s := openStore(t, vfs.NewMem(), testOptions(8, 16, 16))
	v, _, err := s.Apply(s.Empty(0, nil, nil), 1, []wire.Write{{Key: numbered(0), Value: []byte("value")}})
	check(t, err)
	ask := func() Lookup {
		l := []Lookup{{Version: v, Key: numbered(0), NoDisk: true}}
		s.Look(l)()
		return l[0]
	}
	for i := range s.values.stripes {
		s.values.stripes[i].mu.Lock()
		t.Cleanup(s.values.stripes[i].mu.Unlock)
	}
	if l := ask(); l.Err != nil || string(l.Value) != "value" {
		t.Errorf("while a commit has the cached values: got %q, %v", l.Value, l.Err)
	}
	s.cache.shard(0).mu.Lock()
	defer s.cache.shard(0).mu.Unlock()
	if l := ask(); !errors.Is(l.Err, ErrOnDisk) {
		t.Errorf("while a job has the pages: got %v, want %v", l.Err, ErrOnDisk)
	}
}

// No key tells what a page's outer fences are, so knowing every leaf must not vouch for them.
func TestALookGivesNoCellThatHasRottedInMemory(t *testing.T) {
	for name, rot := range map[string]func(s *Store, v *Version){
		"the lower fence": func(_ *Store, v *Version) { f := v.dir.fence(1); f[len(f)-1]-- },
		"the upper fence": func(_ *Store, v *Version) { f := v.dir.fence(2); f[len(f)-1]++ },
		"the values' hashes": func(s *Store, v *Version) {
			for e := s.cache.shard(0).pages[v.dir.slots[1]].entries; len(e) > 0; e = e.Rest() {
				e.Row().Hash()[0] ^= 1
			}
		},
	} {
		for _, withCrest := range []bool{false, true} {
			s := openStore(t, vfs.NewMem(), testOptions(16, 16))
			v := seal(t, s, s.Empty(0, nil, nil), puts(0, 60, []byte("value")))
			slot, p, tree, err := s.PageTree(new(PageRoom), v, v.dir.fence(1))
			check(t, err)
			lookups, leaves := make([]Lookup, len(p.Records)), make([]page.Hash, len(p.Records))
			for i, r := range p.Records {
				if lookups[i], leaves[i] = (Lookup{Version: v, Key: r.Key}), tree.Subtree(i, i+1); withCrest {
					lookups[i].Crest = new(page.Crest)
					lookups[i].Crest.Take(tree, v.values.Get(slot))
				}
			}
			rot(s, v)
			done := s.Look(lookups)
			for i, l := range lookups {
				if l.Err == nil && l.Cell.Hash() != leaves[i] {
					t.Errorf("with rot in %s, and a crest: %v, cell %d is given as %+v", name, withCrest, i, l.Cell)
				}
			}
			done()
		}
	}
}
