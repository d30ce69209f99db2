package versions_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store"
)

// Each of four edits writes every record. The window is to start at the last.
func TestAPastCountsOnlyWhatNoPinKeeps(t *testing.T) {
	for _, size := range []struct{ records, valueBytes int }{{300, 1000}, {3, 100_000}} { // The larger go to overflow files.
		for _, stage := range []string{"pending", "compacted", "reopened"} {
			t.Run(fmt.Sprint(size, stage), func(t *testing.T) {
				fs, options := vfs.NewMem(), smallFiles()
				if stage == "pending" {
					options.MemoryBytes = 64 << 20
				}
				s := openStore(t, fs, options)
				v := s.Empty(0, nil, nil)
				for i := range 4 {
					v = seal(t, s, v, puts(0, size.records, bytes.Repeat([]byte{byte(i)}, size.valueBytes)))
				}
				if tidy(t, s); stage == "reopened" {
					s = openStore(t, fs, options)
					_, _, err := s.Head(0)
					check(t, err)
				}
				for _, c := range []struct {
					seqs, epochs []uint64
					edits        int64
				}{{[]uint64{4}, nil, 3}, {[]uint64{1}, nil, 2}, {[]uint64{1}, []uint64{3}, 1}, {[]uint64{1, 2, 3}, nil, 0}} {
					p := store.Past{FromEpoch: 1, ToEpoch: 4, PinnedSeqs: c.seqs, PinnedEpochs: c.epochs}
					editBytes := int64(size.records * size.valueBytes)
					boundBytes := s.PastSize(p).DiskBytes
					if got := s.CountDoubtful(p); got/editBytes != c.edits || boundBytes/editBytes < c.edits {
						t.Errorf("%+v has %d bytes of at most %d, want %d times %d", p, got, boundBytes, c.edits, editBytes)
					}
				}
			})
		}
	}
}

func BenchmarkCountDoubtful(b *testing.B) {
	const records, batch = 400_000, 20_000
	options := testOptions(128, 16, 16, 16)
	options.MemoryBytes = 64 << 20
	s, err := store.Open(vfs.Default, b.TempDir(), options)
	check(b, err)
	closeAtEnd(b, s)
	v := s.Empty(0, nil, nil)
	for i := 0; i < 2*records; i += batch {
		v = seal(b, s, v, puts(i%records, i%records+batch, bytes.Repeat([]byte{byte(i / records)}, 100)))
	}
	tidy(b, s)
	for b.Loop() {
		s.CountDoubtful(store.Past{FromEpoch: 1, ToEpoch: v.Seq(), PinnedSeqs: []uint64{records / batch}})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/(2*records), "ns/row")
}
