package repair

import (
	"bytes"
	"testing"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestTheLogGivesTheVersionsOfDatedBatchesThatWereNotRolledBack(t *testing.T) {
	key, e := []byte("k"), newExcerpt(wire.KeyRange{})
	dated := func(date uint64) wire.Action {
		return &wire.Requests{Writes: []wire.Write{{Key: key, Value: []byte("v")}}, Date: date, Kept: kept.Prefixes{{Prefix: "k"}}}
	}
	for i, action := range []wire.Action{dated(5), &wire.Rollback{To: 0}, dated(6)} {
		e.add(&wire.Batch{Generation: 1, Seq: uint64(i + 1), Action: action}, nil)
	}
	got := e.of(wire.KeyRange{Lo: key}).clues(0, 3)
	if len(got) != 2 || !bytes.Equal(got[1].Key, kept.Stamp{Epoch: 6}.Of(key)) || !got[1].IfChanged || got[1].Condition != wire.Always || got[1].Seq != 3 {
		t.Errorf("got %+v, want the write of batch 3 and its version", got)
	}
}
