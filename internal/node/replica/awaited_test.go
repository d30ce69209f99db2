package replica

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Each write comes three times: twice for one batch, and again while that batch and others are unsealed.
func TestRetriesFindTheirWritesInEveryUnsealedBatch(t *testing.T) {
	b, tickets, writes := newBench(t, 1), uint32(0), 0
	put := func(from, to int) {
		for i := from; i < to; i, tickets = i+1, tickets+1 {
			b.put(tickets, 0, fmt.Sprint(i))
		}
	}
	for _, count := range []int{1, 2, 64, 333} {
		put(writes, writes+count)
		put(0, writes+count)
		if got := b.Close(0).Requests(); got != count {
			t.Fatalf("the batch has %d writes, want %d", got, count)
		}
		b.compute()
		writes += count
	}
	b.advance(b.Head().Position)
	b.hear()
	for ticket := range tickets {
		b.want(ticket, wire.Result{Outcome: wire.Sealed, Epoch: 1})
	}
}

// BenchmarkOrdering times a primary's own work on a write, from its queue to its answer.
func BenchmarkOrdering(b *testing.B) {
	primary, writes := newBench(b, 1), make([]wire.Write, 400)
	group := &wire.Group{Signer: new(wire.Signer)}
	for b.Loop() {
		b.StopTimer()
		for i := range writes {
			writes[i] = wire.Write{Key: fmt.Append(nil, i), ID: wire.RequestID{Epoch: primary.epoch}, Proof: wire.WriteProof{Group: group}}
			writes[i].Hash()
		}
		b.StartTimer()
		for i := range writes {
			if primary.Admit(&writes[i], Ticket{}); (i+1)%(len(writes)/2) == 0 {
				primary.Close(0)
				primary.compute()
			}
		}
		primary.advance(primary.Head().Position)
		primary.hear()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(writes)), "ns/write")
}
