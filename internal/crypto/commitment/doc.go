// Package commitment computes, moves and opens the registry's vector
// commitment. docs/commitment.md defines the scheme and numbers its conditions.
//
// A replica holds a shard's slot values in a [Vector] and its part of the
// opening key in a [Slice]. A backup follows the shard's data with [MoveData].
// A primary also keeps opening terms in a [Prover], which [Prepare] moves.
// It sends a [Copy] of some to its backups, so that [OpenAll] is cheap there too, and a successor can [Inherit] them.
// No terms are served before they pass [Check].
// The sealers check what primaries report with a [Checker], and add it up in a
// [Top]. [Join] makes a slot's opening from the two halves.
//
// Nothing here starts a goroutine. Calls that take a list share their curve
// arithmetic, so a few long lists cost much less than many short ones.
package commitment

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

// Point is an element of G1. Its zero value is the identity.
type Point = bn254.G1Affine

// Scalar is a slot's value, a deed or a weight.
type Scalar = fr.Element

// A Report is what a primary tells the sealers about one state of a shard.
type Report struct {
	Data Point // D_s
	// Terms are the tag sum, then one P for each top level.
	Terms []Point
}

// An Opening covers some levels of a position: the top ones, which come from
// the sealers, or the lower ones, which come from a replica. It may be shared,
// and must not be changed.
type Opening struct {
	A []Point // one for each level
	B Point   // these levels' share
}
