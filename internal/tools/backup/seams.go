package backup

import (
	"bytes"
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps a key equal to its newest version (H6) where two exports meet among its versions.

// A mend takes the place of whatever a part has under its key.
type mend struct {
	verify.Record
	absent bool
}

// records yields the span's records in order, as they are to be restored.
func (s *Source) records() iter.Seq2[*verify.Record, error] {
	return func(yield func(*verify.Record, error) bool) {
		mends := s.mends
		// upTo yields the mends as far as a key, or all of them for nil.
		upTo := func(key []byte) (replaced, more bool) {
			for ; len(mends) > 0 && (key == nil || bytes.Compare(mends[0].Key, key) <= 0); mends = mends[1:] {
				if replaced = bytes.Equal(mends[0].Key, key); !mends[0].absent && !yield(&mends[0].Record, nil) {
					return replaced, false
				}
			}
			return replaced, true
		}
		for records, err := range s.From.records(s.part) {
			if err != nil {
				yield(nil, err)
				return
			}
			for i := range records {
				if !page.Within(records[i].Key, s.Lo, s.Hi) {
					continue
				}
				if replaced, more := upTo(records[i].Key); !more || !replaced && !yield(&records[i], nil) {
					return
				}
			}
		}
		upTo(nil)
	}
}

// MendSeams changes the spans of a Plan so that each key under the prefixes agrees with its newest
// version. Whichever of the two is from the later export stands, and no version is dropped.
func MendSeams(e *Export, spans []Source, prefixes kept.Prefixes) error {
	for i := 1; i < len(spans); i++ {
		key, among := kept.KeyOf(spans[i].Lo)
		if p := prefixes.Of(key); among && p != nil && p.From <= e.Signed.Epoch && spans[i].From != spans[i-1].From {
			if err := mendKey(e, spans, key, p.Era); err != nil {
				return err
			}
		}
	}
	return nil
}

func mendKey(e *Export, spans []Source, key []byte, era uint8) error {
	own, err := firstIn(spans, key, kept.Start(key))
	if err != nil {
		return err
	}
	newest, err := firstIn(spans, kept.Start(key), kept.End(key))
	if err != nil {
		return err
	}
	_, stamp, _ := kept.Parse(newest.Key)
	if newest.absent = newest.absent || stamp.Deleted; own.absent == newest.absent && own.ValueHash == newest.ValueHash {
		return nil
	}
	m := newest
	if m.Key = key; spanOf(spans, key).From == e {
		// The version that made the key so is lost, and with it the epoch. The export's is the first that is known.
		m = mend{Record: own.Record}
		m.Key = kept.Stamp{Era: era, Epoch: e.Signed.Epoch, Deleted: own.absent}.Of(key)
	}
	s := spanOf(spans, m.Key)
	s.mends = append(s.mends, m)
	return nil
}

func spanOf(spans []Source, key []byte) *Source {
	return &spans[slices.IndexFunc(spans, func(s Source) bool { return page.Within(key, s.Lo, s.Hi) })]
}

// firstIn returns the first record in [lo, hi), or an absent one without a value.
func firstIn(spans []Source, lo, hi []byte) (mend, error) {
	for i := range spans {
		if !page.Below(page.MaxKey(lo, spans[i].Lo), page.MinBound(hi, spans[i].Hi)) {
			continue
		}
		for record, err := range spans[i].records() {
			if err != nil {
				return mend{}, err
			} else if page.Within(record.Key, lo, hi) {
				return mend{Record: *record}, nil
			}
		}
	}
	return mend{verify.Record{ValueHash: sha256.Sum256(nil)}, true}, nil
}
