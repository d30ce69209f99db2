package reads

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// This file keeps reads within their memory where pages have grown too large for a turn's share.

// pageCopies is how many copies of its page a read holds.
const pageCopies = 3

// largePages is the room that reads of such pages share.
type largePages struct {
	largestBytes atomic.Int64
	room         *memory.Claim
}

// SetLargestPage tells the Service the size of the largest page in its store.
func (s *Service) SetLargestPage(sizeBytes int64) { s.large.largestBytes.Store(sizeBytes) }

// keysPerTurn returns how many keys a turn may take, each of which may need a page.
func (p *largePages) keysPerTurn() int {
	return int(min(max(turnBytes/max(1, p.largestBytes.Load()), 1), keysPerTurn))
}

func (p *largePages) needBytes() int64 { return pageCopies * p.largestBytes.Load() }

// take waits for the room that a read needs beyond its turn, and returns what to give back.
// It comes before the turn, so that whoever has a turn waits for nothing else.
func (p *largePages) take() (takenBytes int64, err error) {
	needBytes := p.needBytes()
	if needBytes <= turnBytes {
		return 0, nil
	}
	if !takeWithin(p.room, needBytes, line.MaxWait) {
		return 0, line.ErrBusy
	}
	return needBytes, nil
}

func takeWithin(claim *memory.Claim, bytes int64, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	return claim.Take(ctx, bytes) == nil
}

func (p *largePages) give(takenBytes int64) {
	if takenBytes > 0 {
		p.room.Add(-takenBytes)
	}
}

// mayKeepPage reports whether a page that is loaded should be cached. Its opening would keep
// one that the cache has pushed out, so none may be larger than that.
func (s *Service) mayKeepPage() bool {
	return s.large.largestBytes.Load() <= s.pages.shareBytes && s.pages.hasRoom()
}
