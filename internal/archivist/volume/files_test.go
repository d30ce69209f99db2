package volume

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNoEpochIsCommittedToAFileThatWasCutShort(t *testing.T) {
	for _, pattern := range []string{"*" + logSuffix, manifestPrefix + "*"} {
		t.Run(pattern, func(t *testing.T) {
			p := newOnePageOn(t, vfs.Default, t.TempDir())
			p.commit(run(0, 1, false), run(0, 1, false))
			paths, _ := filepath.Glob(p.path(pattern))
			for _, path := range paths {
				p.must(os.Truncate(path, 10))
			}
			if pattern != "*"+logSuffix {
				if err := p.checkFiles(); !errors.Is(err, ErrDamaged) {
					t.Errorf("got %v, want damage", err)
				}
				p.must(p.shelf.Close())
				return
			}
			p.commit(run(1, 2, false), run(0, 2, false))
			p.must(p.shelf.Close()) // It flushes nothing, like a crash.
			s, err := Open(p.cfg)
			p.must(err)
			defer s.Close()
			if v := s.All()[0]; v.Epochs().End != 2 || v.checkEpochs() != nil {
				t.Errorf("a start finds the epochs %v, want two", v.Epochs())
			}
		})
	}
}

func TestAnyOneBitOfAManifestIsMended(t *testing.T) {
	var sound bytes.Buffer
	w := record.NewWriter(&sound)
	// The second leaves no room for a header in its block, and the last crosses one.
	for _, size := range []int{100, logBlockBytes - 100 - 2*manifestHeaderBytes - 3, 50, logBlockBytes} {
		if _, err := w.WriteRecord(bytes.Repeat([]byte{7}, size)); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	for _, from := range []int{0, logBlockBytes, 2 * logBlockBytes} {
		for bit := 8 * from; bit < 8*(from+70); bit++ {
			data := bytes.Clone(sound.Bytes())
			if data[bit/8] ^= 1 << (bit % 8); !mendManifest(data) || !bytes.Equal(data, sound.Bytes()) {
				t.Fatalf("bit %d is not mended", bit)
			}
		}
	}
	for _, end := range []int{0, 3, 50, 107, logBlockBytes + 20, sound.Len()} {
		if mendManifest(bytes.Clone(sound.Bytes()[:end])) {
			t.Errorf("the first %d bytes pass for damaged", end)
		}
	}
}

// Only the salvaged manifest names the tables, which opening the volume for writing would delete.
func TestAVolumeWhoseManifestIsMendedIsNotExtended(t *testing.T) {
	p := newOnePageOn(t, vfs.Default, t.TempDir())
	p.commit(run(0, 1, false), run(0, 1, false))
	p.must(p.Close())
	paths, _ := filepath.Glob(p.path(manifestPrefix + "*"))
	data, err := os.ReadFile(paths[0])
	p.must(err)
	data[len(data)-1] ^= 1
	p.must(os.WriteFile(paths[0], data, 0o600))
	_ = p.Condemn(errors.New("a scrub has just missed an epoch"))
	if _, _, err := p.Extend(); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v, want damage", err)
	}
	_, err = p.Page(0, p.lists[0], 0)
	p.must(errors.Join(err, p.shelf.Close()))
}
