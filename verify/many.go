package verify

import (
	"github.com/shardroot/shardroot/internal/crypto/proof"
)

// A Part is a proof about some of a list of keys. Each node supplies the part
// for the keys that it holds.
type Part struct {
	Indexes []int // the keys' places in the list, in the order of the proof
	Proof   []byte
}

// Of returns the keys that p is about. Its indexes must lie in keys.
func (p Part) Of(keys [][]byte) [][]byte {
	some := make([][]byte, len(p.Indexes))
	for j, i := range p.Indexes {
		some[j] = keys[i]
	}
	return some
}

// CheckMany returns what parts show of each of keys under root, in the order of
// keys. Together they must be about every key, once.
func (v *Verifier) CheckMany(root Root, keys [][]byte, parts []Part) ([]Answer, error) {
	answers, shown, left := make([]Answer, len(keys)), make([]bool, len(keys)), len(keys)
	for _, part := range parts {
		for _, i := range part.Indexes {
			if i < 0 || i >= len(keys) || shown[i] {
				return nil, invalid("a proof is about a key that was not asked for, or about one twice")
			}
			shown[i] = true
		}
		some, err := v.CheckPart(root, part.Of(keys), part.Proof)
		if err != nil {
			return nil, err
		}
		for j, i := range part.Indexes {
			answers[i] = some[j]
		}
		left -= len(some)
	}
	if left > 0 {
		return nil, invalid("%d of the keys have no proof", left)
	}
	return answers, nil
}

// CheckPart returns what the proof of one [Part] shows of its keys under root,
// with one pairing check.
func (v *Verifier) CheckPart(root Root, keys [][]byte, p []byte) ([]Answer, error) {
	return v.readPart(keys, p, v.under(root))
}

// UncheckedPart returns what a proof claims. Like [Verifier.UncheckedKey], IT
// VERIFIES NOTHING.
func (v *Verifier) UncheckedPart(keys [][]byte, p []byte) ([]Answer, error) {
	return v.readPart(keys, p, unchecked)
}

func (v *Verifier) readPart(keys [][]byte, p []byte, check func([]proof.Run) error) ([]Answer, error) {
	runs, err := proof.ParseMany(p, v.key.params.Shape, keys)
	if err != nil {
		return nil, invalid("%w", err)
	}
	answers := make([]Answer, len(keys))
	for i, key := range keys {
		if err := ValidateKey(key); err != nil {
			return nil, invalid("%w", err)
		}
		if err := checkSettles(&runs[i], key); err != nil {
			return nil, err
		}
		answers[i] = answerOf(&runs[i])
	}
	if err := check(runs); err != nil {
		return nil, err
	}
	return answers, nil
}
