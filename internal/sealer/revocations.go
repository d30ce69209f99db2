package sealer

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file sends the list of revocations in pieces, so that no message's size limits it.

// inPieces reports whether so many revocations are too many for one message.
func inPieces(count int) bool { return count > wire.RevokedPerMessage }

// sendsRevoked reports whether a node lacks too many revocations for a notice, and then sends it the next piece.
func (s *Sealer) sendsRevoked(g *nodeSession, all []wire.Revocation) bool {
	if g.revocations > uint64(len(all)) || !inPieces(len(all)-int(g.revocations)) {
		return false
	}
	if end := g.revocations + wire.RevokedPerMessage; end != g.revokedSent || s.env.Now()-g.notified > resendAfter {
		g.revokedSent, g.notified = end, s.env.Now()
		s.env.Send(g.node, wire.RevokedPiece(all, g.revocations))
	}
	return true
}

// An abridged snapshot has the number of the revocations in place of their list.
type abridged struct {
	revocations uint64
	ledger.State
}

func (a *abridged) Walk(c *codec.C) {
	c.Magic("\x00abridged") // No snapshot has the version zero.
	codec.Uint(c, &a.revocations)
	a.State.Walk(c)
}

func (r *replicated) Snapshot() []byte {
	if !inPieces(len(r.ledger.Revoked)) {
		return codec.Append(nil, &r.ledger.State)
	}
	a := &abridged{uint64(len(r.ledger.Revoked)), r.ledger.State}
	a.Revoked = nil
	return codec.Append(nil, a)
}

// readSnapshot takes one that is abridged or not.
func readSnapshot(snapshot []byte) (*abridged, error) {
	a := new(abridged)
	if codec.Decode(snapshot, a) == nil {
		return a, nil
	}
	return a, codec.Decode(snapshot, &a.State)
}

// unabridge returns the whole snapshot, or nil if its sender fails to give the revocations. It blocks.
func (s *Sealer) unabridge(a *abridged, from wire.Peer) []byte {
	var err error
	a.Revoked, err = wire.FetchRevoked(nil, a.revocations, func(m wire.Message) (wire.Message, error) { return s.env.Call(from, m) })
	if err != nil {
		return nil
	}
	return codec.Append(nil, &a.State)
}
