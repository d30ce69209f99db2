package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestStrayFilesAreNotTheStores(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"0a-1f.table", "._0a-1f.table", "0a-1f copy.table", "0a-1f (1).table"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("Mac OS X"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	d, err := Open(vfs.Default, dir, Options{Label: []byte("test"), Suffixes: []string{".table"}, MaxOpen: 1, BufferBytes: 2 * hugePageBytes})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if found := d.Found(".table"); len(found) != 1 || found[0].Name() != "0a-1f.table" {
		t.Errorf("found %d files, want only 0a-1f.table", len(found))
	}
}

func TestAMisplacedFrameIsNoLabel(t *testing.T) {
	const label = "shardroot store 2 of one registry"
	for first, want := range map[string]error{
		label:                                nil,
		"":                                   nil,
		"\x01a record of another file":       nil,
		"shardroot store 3, in another way":  codec.ErrVersion,
		"shardroot store 2 of somebody else": codec.ErrVersion,
		"another name, of one registry":      codec.ErrVersion,
	} {
		fs := vfs.NewMem()
		if err := durable.WriteFile(fs, "01.table", frame.Append(nil, codec.Func(func(c *codec.C) { c.Fixed([]byte(first)) }))); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(fs, "", Options{Label: []byte(label), Suffixes: []string{".table"}}); !errors.Is(err, want) {
			t.Errorf("%q: got %v, want %v", first, err, want)
		}
	}
}

// The open files are the same in such a copy, but the syncs of the folder go to the old one.
func TestNoNameIsDurableInACopyOfHardLinks(t *testing.T) {
	for name, sync := range map[string]func(*Writer) error{"Sync": (*Writer).Sync, "Publish": func(w *Writer) error { return w.Publish("01.table") }} {
		t.Chdir(t.TempDir())
		var failure error
		d, err := Open(vfs.Default, "pages", Options{Label: []byte("test"), MaxOpen: 1, BufferBytes: 2 * hugePageBytes, Failed: func(err error) { failure = err }})
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		w, err := d.Create("01.tmp")
		if err = errors.Join(err, w.Sync(), os.Rename("pages", "old"), os.Mkdir("pages", 0o700), os.Link("old/01.tmp", "pages/01.tmp")); err != nil {
			t.Fatal(err)
		}
		if err := sync(w); err == nil || failure == nil {
			t.Errorf("%s: got %v and the failure %v, want both", name, err, failure)
		}
	}
}

func TestADeletedFileIsPutBackBeforeTheWritingEnds(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "01.rows")
	var found []byte
	d, err := Open(vfs.Default, dir, Options{Label: []byte("test"), MaxOpen: 1, BufferBytes: 2 * hugePageBytes, Failed: func(error) { found, _ = os.ReadFile(path) }})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	w, err := d.Create("01.rows")
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	w.Write([]byte("sealed"))
	if err := errors.Join(w.Sync(), os.Remove(path)); err != nil {
		t.Fatal(err)
	}
	w.Write([]byte("later"))
	if err := w.Sync(); err == nil || !bytes.Contains(found, []byte("sealed")) {
		t.Errorf("got %v and a file of %d bytes, want an error and what was synced", err, len(found))
	}
}
