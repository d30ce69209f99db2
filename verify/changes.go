package verify

import (
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// CheckUnchanged returns nil only if the two shard proofs show that a shard has
// the same range and the same records under both roots. It says nothing of what
// they are, nor of the epochs between. Learn the shard's number and range from
// an [Answer] or [Range] under either root.
func (v *Verifier) CheckUnchanged(shard uint32, older, newer Root, olderProof, newerProof []byte) error {
	return v.checkMoves(shard, older, newer, &proof.Changes{Older: olderProof, Newer: newerProof})
}

// CheckChanges returns the slots whose pages differ between two roots, in
// ascending order. The shard's range and all its other pages are the same under
// both. [Range.Pages] says which keys a slot holds.
func (v *Verifier) CheckChanges(shard uint32, older, newer Root, p []byte) ([]uint32, error) {
	changes, err := proof.ParseChanges(p, v.key.params.Shape)
	if err != nil {
		return nil, invalid("%w", err)
	}
	if err := v.checkMoves(shard, older, newer, changes); err != nil {
		return nil, err
	}
	slots := make([]uint32, len(changes.Moves))
	for i, m := range changes.Moves {
		slots[i] = m.Slot
	}
	return slots, nil
}

// checkMoves takes no commitment from the prover, since the top levels alone
// would not bind it (condition 9). The difference of the two openings must open
// the difference of the roots to the moves, on bases that are computed here.
func (v *Verifier) checkMoves(shard uint32, older, newer Root, c *proof.Changes) error {
	params := v.key.params
	if uint64(shard) >= uint64(params.Shards()) {
		return invalid("the registry has no shard %d", shard)
	}
	e := v.newEquation()
	var weight scheme.Scalar
	weight.SetOne()
	for i, root := range []Root{older, newer} {
		top, err := proof.ParseShard([][]byte{c.Older, c.Newer}[i], params.Shape)
		if err != nil {
			return invalid("%w", err)
		}
		e.addOpening(*weight.Neg(&weight), root, params.TopDigits(shard), top)
	}
	fields, values := make([][2]fp.Element, len(c.Moves)), make([]scheme.Scalar, len(c.Moves))
	for i, m := range c.Moves {
		fields[i], values[i] = params.SlotField(shard, m.Slot), m.By
	}
	e.setOpened(fields, values)
	if !v.holds(e) {
		return invalid("shard %d is not shown to be unchanged outside the %d pages listed", shard, len(c.Moves))
	}
	return nil
}
