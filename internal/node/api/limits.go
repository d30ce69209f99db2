package api

import (
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file bounds the memory of replies. Proofs are made in the read path's turns,
// and other replies in their route's, so only a few are built at once. A large one is
// then counted here until its connection is charged for it.

const (
	// defaultReplyBytes is for the large replies of a Server that is given no claim.
	defaultReplyBytes = 128 << 20
	// smallBytes is the size up to which a reply is part of what any connection may hold.
	smallBytes = 16 << 10
	// lookupBytes is about what a batch needs for each key, beside its proof.
	lookupBytes = 192
	// routeTurns is how many replies a route with a line builds at once. Each such route
	// has its own, since its turn may be spent waiting for a sealer.
	routeTurns = 4
)

var errRepliesFull = httpwire.Errorf(httpwire.Overloaded, "too many large replies are in progress; try again soon")

// hold adds bytes to what the reply needs. Unless that is little in all, it is charged until the reply is sent.
// Nobody queues for that. A request is refused only while the others hold all there is, so none is too large for an idle node.
func (x *exchange) hold(bytes int64) error {
	if more := x.neededBytes + bytes - x.heldBytes; x.neededBytes+bytes > smallBytes {
		if x.replyBytes.Add(more)-more-x.heldBytes >= x.replyBytes.Limit() {
			x.replyBytes.Add(-more)
			return errRepliesFull
		}
		x.heldBytes += more
	}
	x.neededBytes += bytes
	return nil
}

// proofCopies counts a proof, and the copy of it that is sent.
const proofCopies = 2

// holdProof counts x.proof, which has just been made.
func (x *exchange) holdProof() error { return x.hold(proofCopies * int64(len(x.proof))) }

// awaitTurn comes before a reply is built, and after any wait for an epoch.
func (x *exchange) awaitTurn() error {
	if x.line == nil {
		return nil
	}
	if err := x.permit.Enter(x.line); err != nil {
		return httpwire.Errorf(httpwire.Overloaded, "%v", err)
	}
	return nil
}

// giveAllBack comes before any wait for the client, so that one who stalls has nothing
// that others need but its connection, which can be closed.
func (x *exchange) giveAllBack() {
	x.permit.Leave()
	if x.neededBytes = 0; x.heldBytes > 0 {
		x.replyBytes.Add(-x.heldBytes)
		x.heldBytes = 0
	}
}

// inTurn gives a turn to a handler that waits for no epoch.
func inTurn(h handler) handler {
	return func(x *exchange) error {
		if err := x.awaitTurn(); err != nil {
			return err
		}
		return h(x)
	}
}
