package ledger

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAStagedCutCountsOnlyInTheNextSealAndOnlyIfThatNamesIt(t *testing.T) {
	direct := started(t)
	cut := nextCut(direct)
	cut.IDs = wire.Hash{7}
	stale := cut
	stale.Generation++
	apply(t, direct, &Entry{Seal: &Seal{Epoch: 1, Cuts: []Cut{cut}}})

	stage := func(c Cut) *Entry { return &Entry{Staged: []StagedCut{StagedCut(c), {Shard: 1 << 30}}} }
	seal := func(epoch uint64, names wire.Bitmap) *Entry { return &Entry{Seal: &Seal{Epoch: epoch, Staged: names}} }
	for name, c := range map[string]struct {
		entries []*Entry
		sealed  bool
	}{
		"named":               {[]*Entry{stage(cut), seal(1, wire.Bitmap{0xff})}, true},
		"in another's place":  {[]*Entry{stage(stale), stage(cut), seal(1, wire.Bitmap{1})}, true},
		"not named":           {[]*Entry{stage(cut), seal(1, nil)}, false},
		"named a seal late":   {[]*Entry{stage(cut), seal(1, nil), seal(2, wire.Bitmap{1})}, false},
		"of other generation": {[]*Entry{stage(stale), seal(1, wire.Bitmap{1})}, false},
	} {
		l := started(t)
		for _, e := range c.entries {
			apply(t, l, e)
			var err error
			if l, err = Restore(l.params, codec.Append(nil, &l.State)); err != nil {
				t.Fatal(err)
			}
		}
		if got := l.Shard(0).Cut == cut.Head; got != c.sealed {
			t.Errorf("%s: the cut is sealed: %v", name, got)
		}
		if c.sealed && !bytes.Equal(codec.Append(nil, &l.State), codec.Append(nil, &direct.State)) {
			t.Errorf("%s: the state is not that which a seal with the cut gives", name)
		}
	}
}

func TestT6AStagedSecondOutcomeCountsOnlyIfEveryNamedCutWasStaged(t *testing.T) {
	for names, want := range map[byte]uint64{1: 1, 3: 0} {
		l := started(t)
		cut := nextCut(l)
		cut.Second = &Outcome{Taken: wire.Bitmap{1}, Sums: cut.Sums}
		apply(t, l, &Entry{Staged: []StagedCut{StagedCut(cut)}})
		l, err := Restore(l.params, codec.Append(nil, &l.State))
		if err != nil {
			t.Fatal(err)
		}
		if apply(t, l, &Entry{Seal: &Seal{Epoch: 1, Staged: wire.Bitmap{names}}}); l.Shard(0).Cut.Seq != cut.Head.Seq+want {
			t.Errorf("a seal that names %b has the batch %d, want %d", names, l.Shard(0).Cut.Seq, cut.Head.Seq+want)
		}
		other := cut
		if other.Second = (&Outcome{Taken: wire.Bitmap{3}, Sums: cut.Sums}); (*StagedCut)(&cut).Is(&other) {
			t.Error("a staged cut stands for one that takes other parts")
		}
	}
}

func TestStagedCutsKnowEveryFieldOfACut(t *testing.T) {
	if got := reflect.TypeFor[Cut]().NumField(); got != 15 {
		t.Errorf("a Cut has %d fields; each must be in StagedCut's Walk and Is, or in Plain", got)
	}
}
