package storetest

import (
	"cmp"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store"
)

// RepairTo brings s to a version of source.
func RepairTo(t *testing.T, s, source *store.Store, v *store.Version) {
	t.Helper()
	Check(t, CopyVersion(s, s.Rebuild, source, v))
}

// CopyVersion stores a version of source in s, by a Rebuild or a Backfill.
func CopyVersion(s *store.Store, begin func(*store.Version) (*store.Rebuild, error), source *store.Store, v *store.Version) error {
	r, err := CopyRows(s, begin, source, v)
	if err == nil {
		_, err = r.Finish(v.Seq(), nil, nil)
	}
	return err
}

// CopyRows is CopyVersion without the version edit.
func CopyRows(s *store.Store, begin func(*store.Version) (*store.Rebuild, error), source *store.Store, v *store.Version) (*store.Rebuild, error) {
	lo, hi := v.Range()
	to, err := s.Describe(v.Shard(), v.Seq(), lo, hi, v.PageList())
	if err != nil {
		return nil, err
	}
	r, err := begin(to)
	if err != nil {
		return nil, err
	}
	pages, err := r.Differing()
	if err != nil {
		return nil, err
	}
	for _, i := range pages {
		p, err := source.PageAt(v, int(i))
		if err != nil {
			return nil, err
		}
		missing, err := r.SetPages([]uint32{i}, [][]page.Record{p.Records})
		if err != nil {
			return nil, err
		}
		for _, record := range missing {
			value, err := source.Value(v, record)
			if err = cmp.Or(err, r.PutValues([]page.Record{record}, [][]byte{value})); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}
