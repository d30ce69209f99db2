package storetest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// Contents reads all of v, and checks it against the plain definition of a page.
func Contents(s *store.Store, v *store.Version) (map[string]string, error) {
	got, slots, size := map[string]string{}, 0, 0
	lo, hi := v.Range()
	for key := lo; ; slots++ {
		slot, p, err := s.Page(v, key)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(p.Lo, key) || !state.WellFormed(p) || page.Digest(s.Params(), v.Shard(), slot, p) != v.Values().Get(slot) {
			return nil, fmt.Errorf("the page at %q is wrong: %v", key, p)
		}
		if err := CheckExcerpts(s, v, slot, p); err != nil {
			return nil, err
		}
		if err := CheckValues(s, v, p.Records); err != nil {
			return nil, err
		}
		for _, r := range p.Records {
			value, err := s.Value(v, r)
			if err != nil {
				return nil, err
			}
			got[string(r.Key)], size = string(value), size+len(r.Key)+len(value)
		}
		if key = p.Hi; bytes.Equal(key, hi) {
			break
		}
	}
	for range v.Values().All() {
		slots--
	}
	if slots != -1 || v.Records() != int64(len(got)) || v.Bytes() != int64(size) {
		return nil, fmt.Errorf("%d slots have no page, or %d records of %d bytes are counted as %v", -1-slots, len(got), size, v.Totals())
	}
	return got, nil
}

// CheckValues asks for the values of records together.
func CheckValues(s *store.Store, v *store.Version, records []page.Record) error {
	var got []page.Record
	err := s.EachValue(v, records, func(value []byte) bool {
		got = append(got, page.Record{ValueHash: sha256.Sum256(value)})
		return true
	})
	if err == nil && !slices.EqualFunc(got, records, func(a, b page.Record) bool { return a.ValueHash == b.ValueHash }) {
		err = fmt.Errorf("EachValue gave %d values for %d records, or other ones", len(got), len(records))
	}
	return err
}

// Look looks one key up, and returns a copy of the answer.
func Look(s *store.Store, v *store.Version, key []byte) store.Lookup {
	// The second shares the first one's reads.
	lo, _ := v.Range()
	lookups := []store.Lookup{{Version: v, Key: lo}, {}, {Version: v, Key: key}}
	defer s.Look(lookups)()
	l := lookups[2]
	l.Tree, l.Cell.Lo, l.Cell.Hi, l.Cell.Key = slices.Clone(l.Tree), slices.Clone(l.Cell.Lo), slices.Clone(l.Cell.Hi), slices.Clone(l.Cell.Key)
	return l
}

// CheckExcerpts asks for each cell of p by its first key or by its record's.
func CheckExcerpts(s *store.Store, v *store.Version, slot uint32, p *page.Page) error {
	tree := p.Tree()
	for i := range p.Cells() {
		want := p.Cell(i)
		key := want.Lo
		if (i+int(v.Seq()))%2 == 0 && len(p.Records) > 0 {
			key = want.Key
		}
		got := Look(s, v, key)
		if got.Err != nil {
			return got.Err
		}
		if bytes.Equal(key, want.Key) && len(key) > 0 && !gather.HasHash(got.Value, &want.ValueHash) {
			return fmt.Errorf("the value of %q is %q", key, got.Value)
		}
		if v.Slot(key) != slot || got.Index != i || got.Cell.Hash() != want.Hash() || !slices.Equal(got.Tree, tree) {
			return fmt.Errorf("the excerpt for %q is %v, want cell %d, %v", key, got, i, want)
		}
	}
	return nil
}

// ApplyToMap is the plain definition of a write. It reports whether the condition held.
func ApplyToMap(records map[string]string, w wire.Write) bool {
	old, present := records[string(w.Key)]
	switch {
	case w.Condition == wire.IfAbsent && present,
		w.Condition == wire.IfValueHash && (!present || sha256.Sum256([]byte(old)) != w.ValueHash):
		return false
	case w.Delete:
		delete(records, string(w.Key))
	default:
		records[string(w.Key)] = string(w.Value)
	}
	return true
}
