package ledger

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestALapseCountsRegularSeals(t *testing.T) {
	l := started(t)
	note := func(kind ChangeKind, nodes ...wire.Peer) []Change {
		h := Change{Kind: kind}
		for _, p := range nodes {
			h.Holders = append(h.Holders, nodeBoot(p))
		}
		return []Change{h}
	}
	for i, step := range []struct {
		seal Seal
		want []Lapse
	}{
		{Seal{Changes: note(NoteDown, 4, 2, 4, 99)}, []Lapse{{2, 1, 0}, {4, 1, 0}}},
		{Seal{Interim: true}, []Lapse{{2, 1, 0}, {4, 1, 0}}},
		{Seal{Changes: note(NoteDown, 2)}, []Lapse{{2, 2, 0}, {4, 2, 0}}},
		{Seal{}, []Lapse{{2, 3, 0}, {4, 3, 0}}},
		{Seal{Changes: note(NoteBack, 1, 2, 4)}, []Lapse{{2, 3, 1}, {4, 3, 1}}},
		{Seal{Changes: note(NoteDown, 2)}, []Lapse{{2, 2, 0}, {4, 3, 2}}},
		{Seal{Changes: note(ForgetLapse, 4)}, []Lapse{{2, 3, 0}}},
	} {
		step.seal.Epoch = l.Epoch + 1
		apply(t, l, &Entry{Seal: &step.seal})
		restored, err := Restore(params, codec.Append(nil, &l.State))
		if err != nil || !slices.Equal(restored.Lapses, step.want) {
			t.Fatalf("seal %d: got %v and the error %v, want %v", i, l.Lapses, err, step.want)
		}
	}
}
