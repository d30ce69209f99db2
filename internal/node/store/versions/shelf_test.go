package versions_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store"
)

func TestAShelvedNoteOutlastsCleaningUntilItIsCleared(t *testing.T) {
	fs := vfs.NewMem()
	s, name := openStore(t, fs, smallFiles()), store.NoteName{1}
	check(t, s.Shelve([]store.ShelvedNote{{Name: name, Epoch: 7, Note: []byte("ids")}}))
	segment, v := s.SegmentOf(name), s.Empty(0, nil, nil)
	for s.SegmentOf(name) == segment {
		if v = seal(t, s, v, puts(0, 100, []byte{byte(v.Seq())})); v.Seq() > 1000 {
			t.Fatal("the note keeps its segment from being cleaned")
		}
		s.Prune(0, v.Seq(), nil)
		tidy(t, s)
	}
	check(t, s.Drop(0))
	for _, s := range []*store.Store{s, openStore(t, fs, smallFiles())} {
		if s.ClearShelf(6); string(s.Shelved(name)) != "ids" {
			t.Errorf("got %q, want the note", s.Shelved(name))
		}
		if s.ClearShelf(7); s.Shelved(name) != nil || s.NeededSegments() > 0 {
			t.Errorf("once it is cleared, got %q, and %d segments are needed", s.Shelved(name), s.NeededSegments())
		}
	}
}
