package daemon

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// A sealer sends nodes at most this much of the opening key, and of the whole
	// shard map and its like. Together they leave room on a link of 1 Gbit/s.
	keyBytesPerSecond = 48 << 20
	mapBytesPerSecond = 24 << 20
	// minReplyBytes is what a small reply counts as, for the work that it takes.
	minReplyBytes = 16 << 10
	// pacerTurns is how many replies are prepared at once. One may wait for another sealer.
	pacerTurns = 16
	// A request is refused at once if maxPacerQueue others wait, and otherwise after maxPacerWait.
	maxPacerQueue = 1024
	maxPacerWait  = 5 * time.Second
)

var errBusy = &wire.Failure{Code: wire.Busy, Detail: "too many nodes are asking this sealer at once"}

// A pacer answers large requests in order and at a bounded rate, so that any
// number of them leave a sealer its cores and its link for sealing.
type pacer struct {
	queue, turns chan struct{}
	bytes        *rate.Limiter
}

func newPacer(bytesPerSecond int) *pacer {
	return &pacer{
		queue: make(chan struct{}, maxPacerQueue), turns: make(chan struct{}, pacerTurns),
		bytes: rate.NewLimiter(rate.Limit(bytesPerSecond), bytesPerSecond/16),
	}
}

// answer returns what prepare does once the reply may be sent, or errBusy.
func (p *pacer) answer(ctx context.Context, prepare func() (wire.Message, error)) (wire.Message, error) {
	select {
	case p.queue <- struct{}{}:
		defer func() { <-p.queue }()
	default:
		return nil, errBusy
	}
	select {
	case p.turns <- struct{}{}:
		defer func() { <-p.turns }()
	case <-time.After(maxPacerWait):
		return nil, errBusy
	}
	reply, err := prepare()
	for left := max(sizeOf(reply), minReplyBytes); left > 0; left -= p.bytes.Burst() {
		if err := p.bytes.WaitN(ctx, min(left, p.bytes.Burst())); err != nil {
			return nil, err
		}
	}
	return reply, err
}

func sizeOf(reply wire.Message) int {
	switch reply := reply.(type) {
	case nil:
		return 0
	case *wire.SliceReply:
		return len(reply.Data)
	}
	return len(wire.Append(nil, reply))
}

// listsEveryShard reports whether the reply to a request grows with the registry.
func listsEveryShard(request wire.Message) bool {
	switch r := request.(type) {
	case *wire.MapRequest:
		return r.Since == 0 && !r.IsPartial()
	case *wire.EpochRequest:
		return r.All
	case *wire.StatusRequest:
		return !r.Sample
	}
	return false
}

// maxUnpacedEntries is the most changes to the map that are sent without a wait, as those of a failover must be.
const maxUnpacedEntries = 1024

// answerAtOnce is answer for a request whose reply is mostly small. After a long absence or a power cut,
// the changes to the map are as many as its entries. Those are made again in their turn, so that none waits in memory.
func (p *pacer) answerAtOnce(ctx context.Context, prepare func() (wire.Message, error)) (wire.Message, error) {
	reply, err := prepare()
	if changes, ok := reply.(*wire.Map); ok && changes.Entries() > maxUnpacedEntries {
		return p.answer(ctx, prepare)
	}
	return reply, err
}
