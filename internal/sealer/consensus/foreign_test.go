package consensus

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestAnotherRegistrysLogIsRefusedAndItsBlocksAreDamage(t *testing.T) {
	logOf := func(snapshot string) []byte {
		file := frame.Append(nil, &record{SnapshotAt: founding, Snapshot: []byte(snapshot)})
		for len(file) < 3*blockBytes {
			file = frame.Append(file, &record{facts: facts{Term: 1}})
		}
		return file
	}
	own, other := logOf("this one"), logOf("the other")
	founded, _ := frame.Size(other)
	for name, c := range map[string]struct {
		file    []byte
		refused bool
	}{
		"a whole log":            {other, true},
		"a founding log":         {other[:founded], true},
		"a log with a torn end":  {other[:len(other)-1], true},
		"one block":              {slices.Concat(other[:blockBytes], own[blockBytes:]), false},
		"two blocks":             {slices.Concat(other[:2*blockBytes], own[2*blockBytes:]), false},
		"one block of a short":   {other[:founded+frame.Overhead], false},
		"one block and a little": {slices.Concat(other[:blockBytes], own[blockBytes:blockBytes+1]), false},
	} {
		g := new(Group)
		g.path, g.disk = logName, vfs.NewMem()
		g.Foreign = func(snapshot []byte) bool { return string(snapshot) == "the other" }
		if err := durable.WriteFile(g.disk, g.path, bytes.Clone(c.file)); err != nil {
			t.Fatal(err)
		}
		r, err := g.read()
		if errors.Is(err, ErrForeign) != c.refused || !c.refused && (err != nil || !errors.Is(r.flaw, frame.ErrBroken) || r.log.snapshotIndex() != 0) {
			t.Errorf("%s: got %+v, %v", name, r, err)
		}
	}
}
