package foresight_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/foresight"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
)

// Entries are appended, replaced and committed at random. Only the last kind may show in the ledger.
func TestALedgerIsTheSameWhateverWasForeseen(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r, plain := ledgertest.New(t), ledgertest.New(t)
	draw := func() []byte {
		var e ledger.Entry
		shard := r.Shard(random.Uint32N(2))
		cut := ledger.Cut{
			Shard: shard.Shard, Generation: 1, BaseSeq: shard.Cut.Seq, Head: wire.Position{Seq: shard.Cut.Seq + 1 + random.Uint64N(9)},
			Primary: r.Node(1).CurrentBoot(), Backup: r.Node(2).CurrentBoot(), Sums: ledger.Sums{Data: shard.Data, Top: shard.Top},
		}
		switch random.IntN(4) {
		case 0:
			e.Staged = []ledger.StagedCut{ledger.StagedCut(cut)}
		case 1:
			e.Registrations = []ledger.Registration{{Node: 5, Hello: wire.Hello{Boot: wire.Boot(random.Uint64()), Replaces: r.Node(5).Boot}}}
		case 2:
			e.ID = random.Uint64()
		default:
			e.Seal = &ledger.Seal{Epoch: r.Epoch + 1 + random.Uint64N(2), UnixMilli: random.Int64N(1 << 40), Cuts: []ledger.Cut{cut}, Staged: wire.Bitmap{3}}
		}
		return codec.Append(nil, &e)
	}
	var seer foresight.Seer
	var unapplied [][]byte
	var foreseen *ledger.State
	hits := 0
	for step := range 2000 {
		switch action := random.IntN(5); {
		case action < 2 || len(unapplied) == 0:
			unapplied = append(unapplied, draw())
		case action == 2:
			unapplied = append(unapplied[:random.IntN(len(unapplied))], draw())
		default:
			var entry ledger.Entry
			next, err := seer.Next(unapplied[0])
			if err != nil || codec.Decode(unapplied[0], &entry) != nil {
				t.Fatal(err)
			}
			effects, epoch := next.Take(r.Ledger)
			if want := plain.Apply(&entry); effects.Sealed != want.Sealed || effects.Sealed && epoch.Root != plain.Root {
				t.Fatalf("step %d: got %+v, want %+v", step, effects, want)
			}
			if unapplied = unapplied[1:]; effects.Sealed && epoch.State == foreseen {
				hits++
			}
		}
		if random.IntN(4) > 0 {
			if epoch, seal := seer.Look(r.Ledger, unapplied); seal != nil {
				foreseen = epoch.State
			}
		}
		if !bytes.Equal(codec.Append(nil, &r.State), codec.Append(nil, &plain.State)) {
			t.Fatalf("step %d: the ledger is not what the committed entries make", step)
		}
	}
	if hits < int(r.Epoch)/2 || hits == 0 {
		t.Errorf("%d of %d epochs were foreseen, want most", hits, r.Epoch)
	}
}
