package versions_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store"
)

func TestALostEditIsReported(t *testing.T) {
	fs := vfs.NewMem()
	s := openStore(t, fs, testOptions(8, 16))
	v := s.Empty(0, nil, nil)
	for range 6 {
		v = seal(t, s, v, nil)
	}
	if notes, from, err := s.Notes(0, 3); err != nil || from != 3 || !bytes.Equal(slices.Concat(notes...), []byte{3, 4, 5, 6}) {
		t.Errorf("got notes %v, complete from %d (%v); want 3 to 6, from 3", notes, from, err)
	}
	f, err := fs.OpenReadWrite(filesOf(t, fs, store.EditsSuffix)[0], vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.WriteAt([]byte("junk"), s.EditOffset(0, 3))
	check(t, err)
	if _, from, err := s.Notes(0, 3); err != nil || from <= 4 {
		t.Errorf("got notes complete from %d (%v), though epoch 4's is lost", from, err)
	}
	if _, err := s.Scrub(v, nil, 100); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("Scrub gave %v, want ErrDamaged", err)
	}
}
