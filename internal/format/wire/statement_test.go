package wire

import (
	"bytes"
	"testing"
	"time"

	"github.com/shardroot/shardroot/verify"
)

// archivesAt has two archives that share the keys, and keep 100 epochs. Each reports every ReportEpochs. The second lacks a shard in epoch 450.
func archivesAt(epoch uint64) *Archives {
	seen := epoch - epoch%ReportEpochs
	report := ArchiveReport{Seen: seen, Next: seen, Expired: seen - 100, Kept: EpochSet{{seen - 100, seen}}}
	d := &Archives{Epoch: epoch, WindowStart: epoch - 10, EpochInterval: time.Second, Retention: Retention{For: 100 * time.Second}}
	d.All = []ArchiveInfo{{Keys: KeyRange{Hi: []byte("m")}, ArchiveReport: report}, {Keys: KeyRange{Lo: []byte("m")}, ArchiveReport: report}}
	d.All[1].Partial = EpochSet{{450, 451}}
	return d
}

func TestTheAnnexStaysTheSameWhileArchivesFollowAndExpire(t *testing.T) {
	want := archivesAt(500).Annex().Bytes()
	for epoch := uint64(500); epoch < 540; epoch++ {
		d := archivesAt(epoch)
		s, a := verify.Statement{WindowStart: d.WindowStart, ArchivedFrom: d.ArchivedFrom()}, d.Annex()
		if !bytes.Equal(a.Bytes(), want) {
			t.Fatalf("in epoch %d it has become %+v", epoch, a)
		}
		// The archives have let more go than they have reported.
		if got := s.NextKept(a, nil, nil, 1); got != epoch-100 {
			t.Errorf("in epoch %d the oldest kept is %d", epoch, got)
		}
		if lower, upper := s.NextKept(a, nil, []byte("m"), 450), s.NextKept(a, []byte("m"), nil, 450); lower != 450 || upper != 451 {
			t.Errorf("from epoch 450 on, the lower keys are kept at %d and the upper at %d", lower, upper)
		}
	}
}
