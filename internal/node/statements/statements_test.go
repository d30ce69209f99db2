package statements

import (
	"bytes"
	"context"
	"crypto/sha256"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// stated returns an epoch's statement with one of several annexes.
func stated(epoch, annex uint64) *wire.Stated {
	lists := (&verify.Annex{StepsFrom: annex}).Bytes()
	s := verify.Statement{Epoch: epoch, Time: time.UnixMilli(1), Checkpoint: verify.Checkpoint{Size: epoch + 1}, Annex: sha256.Sum256(lists)}
	return &wire.Stated{Statement: (&verify.SignedStatement{Statement: s}).Bytes(), Annex: lists}
}

func bare(epoch, annex uint64) *wire.Stated {
	return &wire.Stated{Statement: stated(epoch, annex).Statement}
}

func take(t *testing.T, h *Holder, m *wire.Stated) {
	t.Helper()
	held, err := h.Join(m)
	if err != nil {
		t.Fatal(err)
	}
	h.Take(held)
}

func TestAStatementIsShownOnlyWithItsOwnAnnex(t *testing.T) {
	h := new(Holder)
	for _, c := range []struct {
		name            string
		comes           *wire.Stated
		newest, annexed uint64
	}{
		{"the first", stated(1, 0), 1, 1},
		{"the same annex", bare(2, 0), 2, 2},
		{"a new annex", bare(3, 1), 3, 2},
		{"that annex again", bare(4, 1), 4, 2},
		{"it comes late", stated(3, 1), 4, 4},
		{"an old one", stated(2, 0), 4, 4},
	} {
		take(t, h, c.comes)
		reply, _ := h.Answer(new(wire.StatementRequest))
		if _, err := h.Annexed().CheckAnnex(reply.Annex); err != nil || h.Newest().Epoch != c.newest || h.Annexed().Epoch != c.annexed {
			t.Fatalf("%s: it has epochs %d and %d, and the error %v", c.name, h.Newest().Epoch, h.Annexed().Epoch, err)
		}
	}
	if reply, _ := h.Answer(h.Request()); reply.Annex != nil {
		t.Error("an annex is sent to one who has it")
	}
	if _, err := h.Join(&wire.Stated{Statement: stated(5, 2).Statement, Annex: stated(5, 3).Annex}); err == nil {
		t.Error("another statement's annex is taken")
	}
}

func TestAStoredStatementIsFoundAgainUnlessItIsDamaged(t *testing.T) {
	disk, log, want := vfs.NewMem(), slog.New(slog.DiscardHandler), stated(7, 1)
	h := Open(disk, "data", log)
	take(t, h, want)
	if err := h.Store(h.Annexed()); err != nil {
		t.Fatal(err)
	}
	if got := Open(disk, "data", log).Annexed(); got == nil || !bytes.Equal(got.Signed, want.Statement) || got.Lists.StepsFrom != 1 {
		t.Fatalf("got %+v", got)
	}
	if err := durable.WriteFile(disk, disk.PathJoin("data", FileName), []byte("damage")); err != nil {
		t.Fatal(err)
	}
	if got := Open(disk, "data", log); got.Newest() != nil || got.Request().Annex != (wire.Hash{}) {
		t.Errorf("got %+v from a damaged file", got.Newest())
	}
}

func TestAWaitEndsWithItsEpochOrItsContext(t *testing.T) {
	h := new(Holder)
	got := make(chan *Held)
	go func() { got <- h.Await(t.Context(), (*Holder).Annexed, 2) }()
	for _, m := range []*wire.Stated{stated(1, 0), bare(2, 1), stated(2, 1)} {
		take(t, h, m)
	}
	if held := <-got; held.Epoch != 2 || held.Lists == nil {
		t.Errorf("got %+v", held)
	}
	ended, end := context.WithCancel(t.Context())
	if end(); h.Await(ended, (*Holder).Newest, 3).Epoch != 2 {
		t.Error("a wait that has ended gives another than the newest")
	}
}
