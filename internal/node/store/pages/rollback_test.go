package pages_test

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/storetest"
)

func versioned(date uint64, writes ...wire.Write) []wire.Write {
	return (&wire.Requests{Writes: writes, Date: date, Kept: kept.Prefixes{{Prefix: "key"}}}).AppendVersioned(nil)
}

func TestOnlyTheWriteThatChangesAKeyLeavesAVersion(t *testing.T) {
	for pageRecords := 1; pageRecords <= 4; pageRecords++ { // So some versions fall on the page after their key's.
		s := storetest.Open(t, vfs.NewMem(), storetest.Options(pageRecords, 16))
		v, key := storetest.Seal(t, s, s.Empty(0, nil, nil), storetest.Puts(0, 4, []byte("old"))), storetest.Numbered
		want, err := storetest.Contents(s, v)
		storetest.Check(t, err)
		v = storetest.Apply(t, s, v, versioned(7,
			wire.Write{Key: key(0), Value: []byte("lost"), Condition: wire.IfAbsent}, wire.Write{Key: key(0), Value: []byte("new")},
			wire.Write{Key: key(0), Delete: true, Condition: wire.IfAbsent},
			wire.Write{Key: key(1), Value: []byte("old")}, wire.Write{Key: key(2), Delete: true}, wire.Write{Key: key(9), Delete: true}))
		delete(want, string(key(2)))
		want[string(key(0))], want[string(kept.Stamp{Epoch: 7}.Of(key(0)))], want[string(kept.Stamp{Epoch: 7, Deleted: true}.Of(key(2)))] = "new", "new", ""
		if got, err := storetest.Contents(s, v); err != nil || !maps.Equal(got, want) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}

func TestWritesThatComeAgainAfterARollbackReadNoPage(t *testing.T) {
	s := storetest.Open(t, vfs.NewMem(), storetest.Options(32, 32))
	v := storetest.Seal(t, s, s.Empty(0, nil, nil), storetest.Puts(0, 200, []byte("old")))
	writes, reads := storetest.Puts(50, 150, []byte("new")), s.Stats().PageReads
	undone := storetest.Apply(t, s, v, versioned(7, writes...))
	back, err := s.RollBack(undone, v, undone.Seq()+1)
	storetest.Check(t, err)
	again := storetest.Apply(t, s, back, versioned(8, writes...))
	if got := s.Stats().PageReads - reads; got > 0 || back.Records() != v.Records() || again.Records() != undone.Records() {
		t.Errorf("%d pages were read, and the records went from %d to %d, %d and %d", got, v.Records(), undone.Records(), back.Records(), again.Records())
	}
}
