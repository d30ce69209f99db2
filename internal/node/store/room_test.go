package store_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

func TestScatteredDeletesFreeTheirRoomOnceItIsScarce(t *testing.T) {
	const records, valueBytes = 600, 4000
	options := testOptions(16, 16, 16)
	options.ScarceBytes = 4 << 20
	disk := newSmallDisk(1 << 30)
	s := openStore(t, disk, options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, records, make([]byte, valueBytes)))
	s.Prune(0, v.Seq(), nil)
	tidy(t, s)
	for i := 0; i < records; i += 10 {
		v = seal(t, s, v, puts(i, i+1, nil))
	}
	s.Prune(0, v.Seq(), nil)
	tidy(t, s)
	before := s.Stats().TableBytes
	if before < records*valueBytes {
		t.Fatalf("the tables take %d bytes, so a little garbage was compacted though there is room", before)
	}
	disk.sizeBytes.Store(s.Stats().DiskBytes + s.ReserveBytes() + options.ScarceBytes/2)
	if tidy(t, s); before-s.Stats().TableBytes < records/10*valueBytes {
		t.Errorf("%d deleted values of %d bytes freed %d", records/10, valueBytes, before-s.Stats().TableBytes)
	}
}

func TestThinGarbageGoesInTimeThoughThereIsRoom(t *testing.T) {
	const records, valueBytes = 6000, 400
	for _, test := range []struct {
		name           string
		edit, prunes   int
		value          []byte
		keepsOnWriting bool
	}{
		{"a sixth deleted", 6, 1, nil, false},
		{"a fiftieth deleted", 50, 100, nil, false},
		{"a fiftieth shortened", 50, 100, []byte("v"), false},
		{"a tenth deleted, beside light writes", 10, 100, nil, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			options := testOptions(32, 32, 32)
			options.MemoryBytes = 8 << 20
			s := openStore(t, newSmallDisk(1<<30), options)
			v := s.Empty(0, nil, nil)
			write := func(first, edit int, value []byte) {
				var writes []wire.Write
				for i := first; i < records; i += edit {
					writes = append(writes, puts(i, i+1, value)...)
				}
				v = seal(t, s, v, writes)
			}
			write(0, 1, make([]byte, valueBytes))
			s.Prune(0, v.Seq(), nil)
			tidy(t, s)
			before := s.Stats().TableBytes
			write(0, test.edit, test.value)
			for i := range test.prunes {
				oldest := v.Seq()
				if test.keepsOnWriting {
					write(0, 100, []byte{byte(i)})
				}
				s.Prune(0, oldest, nil)
				tidy(t, s)
			}
			if freed, want := before-s.Stats().TableBytes, int64(records/test.edit*valueBytes*9/10); freed < want {
				t.Errorf("%d bytes were freed, want %d", freed, want)
			}
		})
	}
}

func TestOneIdleShardDoesNotKeepTheLogOfTheOthers(t *testing.T) {
	const records = 6000
	options := testOptions(32, 32, 32)
	options.MemoryBytes = 1 << 20
	s := openStore(t, newSmallDisk(1<<30), options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, records, make([]byte, 1000)))
	settle := func() int64 {
		tidy(t, s)
		s.Prune(0, v.Seq(), nil)
		tidy(t, s)
		return s.Stats().TableBytes + s.Stats().LogBytes
	}
	before := settle()
	seal(t, s, s.Empty(1, nil, nil), puts(0, 1, []byte("idle")))
	v = seal(t, s, v, puts(records, records+records/2, make([]byte, 1000)))
	v = seal(t, s, v, puts(records, records+records/2, nil))
	if after := settle(); after > before+before/10 {
		t.Errorf("records that came and went took the store from %d bytes to %d", before, after)
	}
}

func TestDeletesThatARepairBringsFreeTheirRoom(t *testing.T) {
	const records = 600
	for _, byChanges := range []bool{true, false} {
		options := testOptions(16, 16, 16)
		s, source, writes := openStore(t, vfs.NewMem(), options), openStore(t, vfs.NewMem(), options), puts(0, records, make([]byte, 4000))
		s.Prune(0, seal(t, s, s.Empty(0, nil, nil), writes).Seq(), nil)
		tidy(t, s)
		before := s.Stats().TableBytes
		v := seal(t, source, seal(t, source, source.Empty(0, nil, nil), writes), puts(0, records, nil))
		if byChanges {
			var changes []store.Change
			for i := range records {
				changes = append(changes, store.Change{Key: numbered(i), Deleted: true})
			}
			to, err := s.Describe(0, v.Seq(), nil, nil, v.PageList())
			check(t, err)
			r, err := s.Rebuild(to)
			check(t, err)
			_, err = r.PutChanges(0, [][]store.Change{changes})
			check(t, err)
		}
		repairTo(t, s, source, v)
		s.Prune(0, v.Seq(), nil)
		if tidy(t, s); s.Stats().TableBytes > before/10 || before == 0 {
			t.Errorf("by changes (%v): the tables went from %d bytes to %d", byChanges, before, s.Stats().TableBytes)
		}
	}
}

func TestOneKeysHistoryIsWrittenOnceAndMakesNoLargeFile(t *testing.T) {
	const versions, pin, valueBytes = 400, 100, 1000
	options, disk := testOptions(16, 16), vfs.NewMem()
	options.MemoryBytes = 1 << 20
	s := openStore(t, disk, options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 10, []byte("beside")))
	valueAt := func(seq uint64) []byte {
		if seq%7 == 0 {
			return nil
		}
		return fmt.Appendf(make([]byte, valueBytes), "%d", seq)
	}
	for v.Seq() < versions {
		v = seal(t, s, v, puts(5, 6, valueAt(v.Seq()+1)))
		tidy(t, s)
	}
	for _, path := range filesOf(t, disk, "") {
		if info, err := disk.Stat(path); err != nil || info.Size() > s.DB().CompactionRoomBytes()*5/4 {
			t.Errorf("%s has %d bytes, and a compaction has the room for %d (%v)", path, info.Size(), s.DB().CompactionRoomBytes(), err)
		}
	}
	if written := s.Stats().WrittenBytes; written > 3*versions*valueBytes {
		t.Errorf("%d values of %d bytes made the store write %d", versions, valueBytes, written)
	}
	holds := func(seq uint64) {
		old, err := s.At(0, seq)
		check(t, err)
		got, err := contents(s, old)
		if value, ok := got[string(numbered(5))]; err != nil || value != string(valueAt(seq)) || ok != (valueAt(seq) != nil) {
			t.Fatalf("batch %d has the wrong value (%v)", seq, err)
		}
	}
	s = openStore(t, disk, options)
	for seq := uint64(2); seq <= versions; seq++ {
		holds(seq)
	}
	s.Prune(0, versions, []uint64{pin})
	tidy(t, s)
	s = openStore(t, disk, options)
	if holds(pin); s.Stats().TableBytes > versions*valueBytes/10 {
		t.Errorf("after the window has passed, the tables take %d bytes", s.Stats().TableBytes)
	}
}

// The other shard's pending rows are scattered, so all its tables grow before the log can go.
func TestARepairThatFillsTheDiskLeavesTheRoomToFreeGarbage(t *testing.T) {
	const records = 3000
	options := testOptions(16, 16, 16)
	options.MemoryBytes, options.ScarceBytes = 1<<20, 1<<20
	disk, value := newSmallDisk(1<<30), make([]byte, 1000)
	s, source := openStore(t, disk, options), openStore(t, vfs.NewMem(), options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, records, value))
	s.Prune(0, v.Seq(), nil)
	tidy(t, s)
	var writes []wire.Write
	for i := 0; i < records; i += 20 {
		writes = append(writes, wire.Write{Key: append(numbered(i), '+'), Value: value})
	}
	v = seal(t, s, v, writes)
	disk.sizeBytes.Store(s.Stats().DiskBytes + s.ReserveBytes() + 1<<20)
	if err := copyVersion(s, s.Rebuild, source, seal(t, source, source.Empty(1, nil, nil), puts(0, records, value))); !errors.Is(err, store.ErrDiskFull) {
		t.Fatalf("got %v, want a full disk", err)
	}
	s.Prune(0, v.Seq(), nil)
	if tidy(t, s); s.Stats().LogBytes > s.ReserveBytes() {
		t.Errorf("the store is left with %+v", s.Stats().Stats)
	}
}
