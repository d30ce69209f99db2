package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func offeringCut(l *Ledger, shard uint32) Cut {
	s := l.Shard(shard)
	return Cut{
		Shard: shard, Generation: s.Generation, BaseSeq: s.Cut.Seq, Head: wire.Position{Seq: s.Cut.Seq + 2},
		Primary: nodeBoot(s.Primary), Backup: nodeBoot(3), Sums: sums(10), IDs: wire.Hash{1}, Favoured: wire.Ranks{0, 2},
		Second: &Outcome{Taken: wire.Bitmap{1}, Sums: sums(20), IDs: wire.Hash{2}},
	}
}

func TestSecondOutcomesAreSealedTogetherOrNotAtAll(t *testing.T) {
	for name, spoil := range map[string]func(*Entry){
		"all fit": nil,
		"a grant": func(e *Entry) { e.Grants = []Grant{{Shard: 1, Generation: 1, To: nodeBoot(3), Supporter: nodeBoot(1)}} },
		"a boot": func(e *Entry) {
			e.Registrations = []Registration{{2, wire.Hello{Boot: 7, Replaces: 101}}}
		},
		"an unknown shard": func(e *Entry) { e.Seal.Cuts[1].Shard = 2 },
		"too few terms":    func(e *Entry) { e.Seal.Cuts[1].Second.Top = nil },
		"a plain cut first": func(e *Entry) {
			plain := e.Seal.Cuts[1]
			plain.Second = nil
			e.Seal.Cuts = slices.Insert(e.Seal.Cuts, 1, plain)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := started(t)
			l.Apply(&Entry{Grants: []Grant{{Shard: 1, To: nodeBoot(2), Supporter: nodeBoot(3)}}})
			sent, cut := &Entry{Seal: &Seal{Epoch: 1, Cuts: []Cut{offeringCut(l, 0), offeringCut(l, 1)}}}, offeringCut(l, 0)
			want := wire.ShardState{Cut: cut.Head, Data: cut.Data, IDs: wire.IDChain{}.Next(1, cut.IDs).Hash}
			if spoil != nil {
				spoil(sent)
			} else {
				want.Commit, want.Cut = wire.CommitBatch(0, cut.Generation, cut.Head, 1, cut.Second.Taken)
				want.Data, want.IDs = cut.Second.Data, wire.IDChain{}.Next(1, cut.Second.IDs).Hash
			}
			var logged Entry
			if err := codec.Decode(codec.Append(nil, sent), &logged); err != nil {
				t.Fatal(err)
			}
			apply(t, l, &logged)
			l, err := Restore(params, codec.Append(nil, &l.State))
			if err != nil {
				t.Fatal(err)
			}
			got := l.Shard(0)
			if got.Cut != want.Cut || got.Data != want.Data || got.IDs != want.IDs || !bytes.Equal(got.Commit, want.Commit) {
				t.Errorf("got %+v, want the cut of %+v", got, want)
			}
			if (l.Shard(1).Commit != nil) != (spoil == nil) || got.Favoured.Of(1) != 2 {
				t.Errorf("got %+v and %+v", got, l.Shard(1))
			}
			if next := seal(t, l, []Cut{nextCut(l)}); next.Commit != nil || next.Favoured != nil {
				t.Errorf("the next cut left %+v", next)
			}
		})
	}
}
