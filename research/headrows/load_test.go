package main

import (
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// The load panics on a wrong answer.
func TestBothDesignsAnswerEveryEpochRightly(t *testing.T) {
	for name, open := range designs {
		for _, overwrites := range []bool{false, true} {
			s := setting{
				dir: t.TempDir(), records: 600, shardCount: 2, pageRecords: 8, memoryBytes: 64 << 10,
				writes: 40, overwrites: overwrites, window: 20, pinned: 25, checkShare: 1,
			}
			if name == "pages" {
				s.memoryBytes = 4 << 20 // With less, its files are tiny, and each costs an fsync.
			}
			l := newLoad(s, open(s))
			l.preload()
			for range 60 {
				l.writeEpoch(s.writes, false)
				l.readEpoch()
			}
			for n := range l.inserted[0] {
				for _, epoch := range []uint64{s.pinned, l.epoch - s.window + 1, l.epoch} {
					l.read(epoch, 0, n)
				}
			}
			if r, ok := l.design.(*rowStore); ok {
				checkDigests(t, r)
				if overwrites && r.cleaned == 0 {
					t.Errorf("%s: the log was never cleaned", name)
				}
			}
			l.close()
		}
	}
}

func checkDigests(t *testing.T, r *rowStore) {
	for shard, pages := range r.shards {
		for i, p := range pages {
			plain := page.Page{Lo: p.lo, Hi: r.hi(shard, i)}
			for h := r.load(p); len(h) > 0; h = h.rest() {
				plain.Records = append(plain.Records, h.record())
			}
			if want := page.Digest(params, uint32(shard), p.slot, &plain); p.digest != want {
				t.Fatalf("shard %d, page %d: got the digest %v, want %v", shard, i, p.digest, want)
			}
		}
	}
}
