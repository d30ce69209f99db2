// Package verify checks what a Shardroot registry says, without trusting whoever
// relays it. It touches no network, disk or clock.
//
// A client ships with a [RegistryKey]. [RegistryKey.CheckSignedRoot] turns bytes
// from any node into an epoch's [Root], and [CheckConsistency] shows that the
// log of roots only grew. A [Verifier] then checks record, absence and range
// proofs against that root. The caller always supplies the root and the
// question; a proof names neither. A [Receipt] keeps all three for later.
//
// The commitment is not peer reviewed, has about 100 bits of security, and is
// not post-quantum. See docs/commitment.md, docs/formats.md and
// docs/threat-model.md in the repository.
package verify

import (
	"errors"
	"fmt"
)

// ErrInvalid is wrapped by every error that means that the bytes do not show
// what was asked. Whoever sent them is broken or lying: ask someone else.
var ErrInvalid = errors.New("does not verify")

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, args...))
}
