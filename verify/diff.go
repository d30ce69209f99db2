package verify

import (
	"cmp"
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
	runs, err := v.parseDiff(held, p)
	if err != nil {
		return nil, err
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

func (v *Verifier) parseDiff(held []Record, p []byte) ([]proof.Run, error) {
	if slices.ContainsFunc(held, func(r Record) bool { return len(r.Key) > page.MaxKeyBytes }) {
		return nil, invalid("a held record's key is too long")
	}
	runs, err := proof.ParseDiff(p, v.key.params.Shape, len(held), func(i int) page.Record {
		return page.Record{Key: held[i].Key, ValueHash: held[i].ValueHash}
	})
	if err != nil {
		return nil, invalid("%w", err)
	}
	return runs, nil
}

// A SpanProof is a span, the keys and value hashes that it had at an earlier epoch, and either a diff against those or
// a segment without values.
type SpanProof struct {
	Span
	Held  []Record
	Proof []byte
}

// CheckSpans returns the start of each span under root, as [Verifier.CheckDiff] would, with one pairing
// check for them all. The spans need no order. The records of a segment come without their values.
func (v *Verifier) CheckSpans(root Root, proofs []SpanProof, keysOnly bool) ([]Range, error) {
	ranges := make([]Range, len(proofs))
	var waiting []proof.Run
	for i, p := range proofs {
		q := Question{Start: p.Start, End: p.End, KeysOnly: keysOnly || !proof.IsDiff(p.Proof)}
		runs, err := v.parseSpan(&p)
		if err = cmp.Or(q.Validate(), err); err != nil {
			return nil, err
		}
		ranges[i].Next = p.Start
		for j := range runs {
			if err := ranges[i].extend(q, &runs[j]); err != nil {
				return nil, err
			}
		}
		// A forger cannot make much pile up unchecked.
		if waiting = append(waiting, runs...); i == len(proofs)-1 || len(waiting) >= proof.MaxSegmentPages {
			if err := v.checkRuns(root, waiting); err != nil {
				return nil, err
			}
			waiting = nil
		}
	}
	return ranges, nil
}

func (v *Verifier) parseSpan(p *SpanProof) ([]proof.Run, error) {
	if proof.IsDiff(p.Proof) {
		return v.parseDiff(p.Held, p.Proof)
	}
	runs, err := proof.ParseRange(p.Proof, v.key.params.Shape)
	if err != nil {
		return nil, invalid("%w", err)
	}
	return runs, nil
}
