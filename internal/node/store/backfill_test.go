package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// backfill has the follower store any earlier cut, with writes, prunes and folds in between.
func (m *model) backfill(t *rapid.T) {
	shard := m.anyShard(t)
	c := m.cuts[shard][rapid.IntRange(0, len(m.cuts[shard])-1).Draw(t, "cut")]
	lo, hi := c.version.Range()
	v, err := m.follower.Describe(shard, c.version.Seq(), lo, hi, c.version.pageList())
	ok(t, err)
	r, err := m.follower.Backfill(v)
	if err != nil {
		t.Skip() // It is no earlier cut, or one inside a step.
	}
	m.wanted[shard] = append(m.wanted[shard], v.Seq())
	pages, err := r.Differing()
	ok(t, err)
	for _, i := range pages {
		switch rapid.IntRange(0, 30).Draw(t, "meanwhile") {
		case 30:
			return
		case 29, 28, 27:
			m.prune(t)
			m.tidy(t)
		}
		p, err := m.leader.PageAt(c.version, int(i))
		ok(t, err)
		missing, err := r.SetPages([]uint32{i}, [][]page.Record{p.Records})
		ok(t, err)
		var values [][]byte
		for _, record := range missing {
			values = append(values, []byte(c.records[string(record.Key)]))
		}
		ok(t, r.PutValues(missing, values))
	}
	_, err = r.Finish(c.epoch, metaOf(c), nil)
	if ok(t, err); m.disk.crashed == nil {
		m.filled[shard] = append(m.filled[shard], c)
	}
}

func (m *model) verifyFilled(t *rapid.T) {
	for shard, cuts := range m.filled {
		for _, c := range cuts {
			v, err := m.follower.At(shard, c.version.Seq())
			ok(t, err)
			agree(t, m.follower, v, c)
		}
	}
}

// A replica that missed the notices of the epochs 2 to 5 dates their batches by the cut of epoch 6.
func TestAPinKeepsAStepThatIsDatedLate(t *testing.T) {
	for name, want := range map[string][]uint64{"by its epoch": {1, 2, 3, 4, 5}, "by its batch": {3}} {
		s := openStore(t, vfs.NewMem(), testOptions(4, 32))
		v := s.Empty(0, nil, nil)
		for i, epoch := range []uint64{1, 6, 6, 6, 6, 6, 7, 8} {
			v = apply(t, s, v, puts(0, 8, []byte{byte(i)}))
			check(t, s.Commit([]Step{{To: v, Epoch: epoch}}))
		}
		if name == "by its epoch" {
			s.Prune(0, 8, []uint64{3})
		} else {
			s.Pin(0, []uint64{3})
			s.Prune(0, 8, nil)
		}
		tidy(t, s)
		got := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7}, func(seq uint64) bool { return s.Check(0, seq) != nil })
		if !slices.Equal(got, want) {
			t.Errorf("pinned %s, the store keeps the batches %v, want %v", name, got, want)
		}
	}
}
