package main

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

const testRecords = 400

var testShapes = []scheme.Shape{{Top: []int{3, 4}, Lower: []int{4, 4, 4}}}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestGoodProofsPassAndForgedOnesFail(t *testing.T) {
	for _, e := range entrants(testShapes) {
		t.Run(e.name, func(t *testing.T) {
			w := newWorkload(testRecords)
			s := must(e.build(w.first))
			old, missing := w.first[7], Record{Key: w.newKey()}
			oldRoot, oldProof, missingProof := s.Root(), must(s.Prove(old)), must(s.Prove(missing))
			updated, inserted, absent := w.put(old.Key), w.put(missing.Key), Record{Key: w.newKey()}
			if err := s.Update([]Record{updated, inserted}); err != nil {
				t.Fatal(err)
			}
			root, good := s.Root(), must(s.Prove(updated))
			for name, claim := range map[string]Record{"updated": updated, "inserted": inserted, "untouched": w.first[300], "absent": absent} {
				if err := s.Check(root, claim, must(s.Prove(claim))); err != nil {
					t.Errorf("%s key: %v", name, err)
				}
			}
			for name, err := range map[string]error{
				"another value":           s.Check(root, old, good),
				"another key":             s.Check(root, Record{absent.Key, updated.Value}, good),
				"a record called absent":  s.Check(root, Record{Key: old.Key}, good),
				"its own leaf as absence": s.Check(root, Record{Key: old.Key}, must(s.Prove(Record{Key: nextTo(old.Key)}))),
				"an absent key's value":   s.Check(root, Record{absent.Key, old.Value}, must(s.Prove(absent))),
				"a stale record":          s.Check(root, old, oldProof),
				"a stale absence":         s.Check(root, missing, missingProof),
				"an older root":           s.Check(oldRoot, updated, good),
				"a proof cut short":       s.Check(root, updated, good[:len(good)-1]),
			} {
				if err == nil {
					t.Errorf("%s was accepted", name)
				}
			}
			for part := 1; part <= 16; part++ {
				damaged := bytes.Clone(good)
				damaged[part*len(good)/16-1] ^= 1
				if s.Check(root, updated, damaged) == nil {
					t.Errorf("a proof damaged at %d/16 of its length was accepted", part)
				}
			}
		})
	}
}

func nextTo(key []byte) []byte {
	key = bytes.Clone(key)
	key[len(key)-1] ^= 1
	return key
}

// Measuring checks every proof that it times, and that shards add up.
func TestMeasure(t *testing.T) {
	results := must(measure(entrants(testShapes), testRecords, 1))
	var got []string
	for _, r := range results {
		if r.combines {
			got = append(got, r.name)
		}
		if !strings.Contains(tables(results), r.name) {
			t.Errorf("the tables leave out %s", r.name)
		}
	}
	if want := []string{results[0].name, "PST proof tree", "Lattice hash"}; !slices.Equal(got, want) {
		t.Errorf("shards add up in %q, want %q", got, want)
	}
}

func TestLatticeLanesWrapAlone(t *testing.T) {
	before, other := latticeSum{0xffff_0001_8000_7fff}, latticeSum{0x0001_ffff_8000_0001}
	got := before
	if got.add(&other); got[0] != 0x0000_0000_0000_8000 {
		t.Errorf("sum = %#x, want 0x8000", got[0])
	}
	if got.subtract(&other); got != before {
		t.Errorf("difference = %#x, want %#x", got[0], before[0])
	}
}
