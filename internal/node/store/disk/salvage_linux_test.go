package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const badBlock, folioBlocks = 20, 16

// On a folioDisk one block is bad, and the file cache fails all the blocks that it reads together with that.
type folioDisk struct{ vfs.FS }

type folioFile struct{ vfs.File }

func (d folioDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, options...)
	return folioFile{f}, err
}

func (f folioFile) ReadAt(p []byte, at int64) (int, error) {
	unit := int64(folioBlocks * blockBytes)
	if flags, _ := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); flags&unix.O_DIRECT != 0 {
		unit = blockBytes
	}
	if bad := badBlock * blockBytes / unit; at/unit <= bad && bad <= (at+int64(len(p))-1)/unit {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestASalvageLosesOnlyTheBadBlock(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte{1, 2, 3}, 50_000)
	if err := os.WriteFile(path, want, 0o600); err != nil {
		t.Fatal(err)
	}
	if f, err := os.OpenFile(path, unix.O_DIRECT, 0); err != nil {
		t.Skip("the file system has no direct I/O: ", err)
	} else {
		f.Close()
	}
	clear(want[badBlock*blockBytes:][:blockBytes])
	if got, err := (&Salvage{FS: folioDisk{vfs.Default}}).ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d zeros and the error %v, want %d", bytes.Count(got, []byte{0}), err, blockBytes)
	}
}
