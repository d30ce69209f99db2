package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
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

// The store skips batch 2, whose every change batch 3 undoes, so it has no row of either.
func TestABackfillDoesNotShowInLaterVersions(t *testing.T) {
	options := testOptions(4, 32)
	peer, s := openStore(t, vfs.NewMem(), options), openStore(t, vfs.NewMem(), options)
	del := func(i int) wire.Write { return wire.Write{Key: numbered(i), Delete: true} }
	first := seal(t, peer, peer.Empty(0, nil, nil), puts(0, 8, []byte("usual")))
	second := seal(t, peer, first, slices.Concat(puts(0, 2, []byte("changed")), []wire.Write{del(5)}, puts(8, 9, []byte("added"))))
	third := seal(t, peer, second, append(puts(0, 8, []byte("usual")), del(8)))
	for _, step := range []struct {
		to    *Version
		begin func(*Version) (*Rebuild, error)
	}{{first, s.Rebuild}, {third, s.Rebuild}, {second, s.Backfill}} {
		v, err := s.Describe(0, step.to.Seq(), nil, nil, step.to.pageList())
		check(t, err)
		r, err := step.begin(v)
		check(t, err)
		pages, err := r.Differing()
		check(t, err)
		for _, i := range pages {
			p, err := peer.PageAt(step.to, int(i))
			check(t, err)
			missing, err := r.SetPages([]uint32{i}, [][]page.Record{p.Records})
			check(t, err)
			for k, record := range missing {
				value, err := peer.Value(step.to, record)
				check(t, errors.Join(err, r.PutValues(missing[k:], [][]byte{value})))
			}
		}
		_, err = r.Finish(v.Seq(), nil, nil)
		check(t, err)
	}
	for seq := range uint64(3) {
		if err := s.Check(0, seq+1); err != nil {
			t.Errorf("a backfill has changed a version: %v", err)
		}
	}
}
