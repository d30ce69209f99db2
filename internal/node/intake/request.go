package intake

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// A request is one call of Submit or SubmitParts.
type request struct {
	decided func(i int, r wire.Result)
	source  source
	// These are as in a replica.Part, if it is fromBackup.
	passedBy  wire.Peer
	lastEpoch uint64
	// These are set until the loop has taken it. valid has the indexes of the writes
	// or parts that have passed their checks.
	writes []wire.Write
	parts  []wire.Txn
	bytes  int64
	valid  []uint32
}

// A source is how a request has come to this node.
type source uint8

const (
	fromPublisher source = iota
	fromAppellant        // a publisher whose primary has not decided the write
	fromBackup           // which has passed an appellant's write on, so that it may not be refused for overload
)

func requestOf(writes []wire.Write, decided func(i int, r wire.Result)) *request {
	r := &request{decided: decided, writes: writes}
	for i := range writes {
		r.bytes += int64(writes[i].Size())
	}
	return r
}

func requestOfParts(parts []wire.Txn, decided func(i int, r wire.Result)) *request {
	r := &request{decided: decided, parts: parts}
	for i := range parts {
		r.bytes += int64(parts[i].Size())
	}
	return r
}

func (r *request) count() int { return len(r.writes) + len(r.parts) }

func (r *request) refuse(i int, why wire.Reason) {
	r.decided(i, wire.Result{Outcome: wire.Refused, Reason: why})
}

// refuse gives the answer to a write or a part that has not been taken, at once.
func refuse(t replica.Ticket, why wire.Reason) { t.Request.(*request).refuse(int(t.Index), why) }

func sourceOf(t replica.Ticket) source { return t.Request.(*request).source }

// detach copies the writes at the ascending indexes out of their request's body, and
// empties the rest. Otherwise one write that is taken would keep all that are refused.
func detach(writes []wire.Write, indexes []uint32) {
	for i := range writes {
		if w := &writes[i]; len(indexes) > 0 && indexes[0] == uint32(i) {
			w.Key, w.Value, w.Proof.Path, indexes = bytes.Clone(w.Key), bytes.Clone(w.Value), bytes.Clone(w.Proof.Path), indexes[1:]
		} else {
			*w = wire.Write{}
		}
	}
}

// detachPart copies a part out of its request's body. It may wait for several
// epochs, and would keep all those that came with it.
func detachPart(from *wire.Txn, t replica.Ticket) *replica.Part {
	part, r := *from, t.Request.(*request)
	part.Ops, part.Proof.Path = slices.Clone(part.Ops), slices.Clone(part.Proof.Path)
	for i := range part.Ops {
		op := &part.Ops[i]
		op.Key, op.Value = slices.Clone(op.Key), slices.Clone(op.Value)
	}
	return &replica.Part{Txn: &part, Ticket: t, PassedBy: r.passedBy, LastEpoch: r.lastEpoch}
}

// HasPut reports whether a part puts any key of its own shard.
func HasPut(part *wire.Txn) bool {
	return slices.ContainsFunc(part.Own(), func(op wire.Op) bool { return op.Kind == wire.OpPut })
}
