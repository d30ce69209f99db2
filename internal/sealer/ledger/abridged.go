package ledger

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file leaves a long list of revocations out of a snapshot, so that no message's size limits it.

// InPieces reports whether so many revocations are too many for one message.
func InPieces(count int) bool { return count > wire.RevokedPerMessage }

// An Abridged snapshot has the number of the revocations in place of their list.
type Abridged struct {
	Revocations uint64
	State
}

// Walk implements codec.Walker.
func (a *Abridged) Walk(c *codec.C) {
	c.Magic("\x00abridged") // No snapshot has the version zero.
	codec.Uint(c, &a.Revocations)
	a.State.Walk(c)
}

// Snapshot returns the state for another sealer, abridged if its revocations are many.
func (s *State) Snapshot() []byte {
	if !InPieces(len(s.Revoked)) {
		return codec.Append(nil, s)
	}
	a := &Abridged{uint64(len(s.Revoked)), *s}
	a.Revoked = nil
	return codec.Append(nil, a)
}

// ReadSnapshot takes one that is abridged or not.
func ReadSnapshot(snapshot []byte) (*Abridged, error) {
	a := new(Abridged)
	if codec.Decode(snapshot, a) == nil {
		return a, nil
	}
	return a, codec.Decode(snapshot, &a.State)
}

// Unabridge returns the whole snapshot, or nil if its sender fails to give the revocations. It blocks.
func (a *Abridged) Unabridge(callSender func(wire.Message) (wire.Message, error)) []byte {
	var err error
	a.Revoked, err = wire.FetchRevoked(nil, a.Revocations, callSender)
	if err != nil {
		return nil
	}
	return codec.Append(nil, &a.State)
}
