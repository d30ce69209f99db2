package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLoansNeverOverlapAndAllComeBack(t *testing.T) {
	type held struct {
		data []byte
		piece
	}
	b, rng := buffers{sizeBytes: 2 * hugePageBytes}, rand.New(rand.NewPCG(1, 1))
	var all []held
	refused := 0
	for turn := 0; turn < 2000 || len(all) > 0; turn++ {
		if turn < 2000 && rng.IntN(5) < 3 {
			length := 1 + rng.IntN(60_000)
			data, p := b.take(length)
			if data == nil {
				refused++
				continue
			}
			all = append(all, held{append(data[:0], bytes.Repeat([]byte{byte(p.from / blockBytes)}, length)...), p})
		} else if len(all) > 0 {
			i := rng.IntN(len(all))
			if h := all[i]; bytes.Count(h.data, []byte{byte(h.from / blockBytes)}) != len(h.data) {
				t.Fatalf("%v was lent twice", h.piece)
			}
			b.give(all[i].piece)
			all = slices.Delete(all, i, i+1)
		}
	}
	if want := []piece{{0, hugePageBytes}}; !slices.Equal(b.free, want) || refused == 0 {
		t.Errorf("%v is free after %d refusals, want %v after some", b.free, refused, want)
	}
}

// Where the file system has direct I/O, writers and readers borrow, and overflow into memory of their own.
func TestReadersSideBySideGetTheirOwnBytes(t *testing.T) {
	d, err := Open(vfs.Default, t.TempDir(), Options{Label: []byte("test"), MaxOpen: 1, BufferBytes: 2 * hugePageBytes})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	content := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	w, err := d.Create("file")
	if err != nil {
		t.Fatal(err)
	}
	if w.Write(content); errors.Join(w.Sync(), w.Close()) != nil {
		t.Fatal("the file was not written")
	}
	var readers sync.WaitGroup
	for reader := range 2 * bulkTurns {
		readers.Go(func() {
			rng := rand.New(rand.NewPCG(1, uint64(reader)))
			for range 10 {
				g, starts := NewReadGroup(), make([]int, rng.IntN(2*queueDepth))
				g.Bulk = reader > 0
				for i := range starts {
					starts[i] = rng.IntN(len(content) - 9000)
					g.Add(w.File, d.Start()+int64(starts[i]), 9000)
				}
				err := g.Run()
				for i, at := range starts {
					if err != nil || !bytes.Equal(g.Bytes(Ticket(i)), content[at:at+9000]) {
						t.Errorf("the read at %d is wrong (%v)", at, err)
					}
				}
				g.Release()
			}
		})
	}
	if readers.Wait(); d.buffers.memory != nil && !slices.Equal(d.buffers.free, []piece{{0, hugePageBytes}}) {
		t.Errorf("only %v has come back", d.buffers.free)
	}
}
