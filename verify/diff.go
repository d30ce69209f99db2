package verify

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
)

// A Span is the keys in [Start, End). An empty End means no bound.
type Span = proof.Span

// CheckDiff is [Verifier.CheckSegment] for several spans in ascending order, and for
// a caller who holds the keys and value hashes that they had at an earlier epoch.
//
// It returns a Range for each span that p reaches, and only the last may be
// incomplete. A record that is as it is held may come without its Value. Every
// other has it, unless keysOnly. What is returned is true under root whatever is held.
func (v *Verifier) CheckDiff(root Root, spans []Span, held []Record, keysOnly bool, p []byte) ([]Range, error) {
	if err := proof.ValidateSpans(spans); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(held, func(r Record) bool { return len(r.Key) > page.MaxKeyBytes }) {
		return nil, invalid("a held record's key is too long")
	}
	runs, err := proof.ParseDiff(p, v.key.params.Shape, len(held), func(i int) page.Record {
		return page.Record{Key: held[i].Key, ValueHash: held[i].ValueHash}
	})
	if err != nil {
		return nil, invalid("%w", err)
	}
	var ranges []Range
	for i := range runs {
		if n := len(ranges); n == 0 || ranges[n-1].Complete {
			if n == len(spans) {
				return nil, invalid("the diff goes on past its last span")
			}
			ranges = append(ranges, Range{Next: spans[n].Start})
		}
		n := len(ranges) - 1
		if err := ranges[n].extend(Question{Start: spans[n].Start, End: spans[n].End, KeysOnly: keysOnly}, &runs[i]); err != nil {
			return nil, err
		}
	}
	if err := v.checkRuns(root, runs); err != nil {
		return nil, err
	}
	return ranges, nil
}
