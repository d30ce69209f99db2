package intake

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file has the ways in. Any goroutine may call the first four.

// Submit offers writes to the shards that this node leads. It does not block,
// and keeps the writes, which it may change. It calls decided at most once for each, perhaps on the
// loop; a write that is never sealed nor known to be dead gets no call.
func (in *Intake) Submit(writes []wire.Write, decided func(i int, r wire.Result)) {
	in.submit(requestOf(writes, decided))
}

// SubmitParts is Submit for parts of transactions. A part gets NotPrimary unless it is for
// exactly the keys that its transaction has in a shard that this node leads.
func (in *Intake) SubmitParts(parts []wire.Txn, decided func(i int, r wire.Result)) {
	in.submit(requestOfParts(parts, decided))
}

// Appeal is Submit that also takes a few writes for the shards of which this node is a backup.
func (in *Intake) Appeal(writes []wire.Write, decided func(i int, r wire.Result)) {
	r := requestOf(writes, decided)
	r.source = fromAppellant
	in.submit(r)
}

// AppealParts is Appeal for parts of transactions.
func (in *Intake) AppealParts(parts []wire.Txn, decided func(i int, r wire.Result)) {
	r := requestOfParts(parts, decided)
	r.source = fromAppellant
	in.submit(r)
}

func (in *Intake) submit(r *request) {
	if !in.allowance.Post(r.bytes) {
		for i := range r.count() {
			r.refuse(i, wire.Overloaded)
		}
		return
	}
	if company := in.lobby.enter(r, in.env.Now()); company != nil {
		in.signatures.screen(company)
		in.env.Post(func() { in.take(company) })
	}
}

// Tick takes the few requests that still wait for company, ahead of any round.
func (in *Intake) Tick() {
	if company := in.lobby.tick(); company != nil {
		in.signatures.screen(company)
		in.take(company)
	}
}

// OrderAppeal admits what the backup from has passed to this node as the primary, once its signature is
// checked. A part can be taken until lastEpoch. Only that backup answers the publisher.
func (in *Intake) OrderAppeal(from wire.Peer, part *wire.Txn, lastEpoch uint64) {
	r := requestOfAppeal(from, part, lastEpoch)
	order := func() {
		in.admitAll(r, wire.NoReason)
		in.shards.Soon()
	}
	if from == in.session.Self() { // It was checked when it came to this node, which was then a backup.
		r.valid = []uint32{0}
		order()
		return
	}
	// Behind other jobs it would be overtaken by later writes, as if it were censored. The caller bounds this work.
	in.env.Go(machine.Urgent, func() { in.signatures.screen([]*request{r}) }, order)
}

func requestOfAppeal(from wire.Peer, part *wire.Txn, lastEpoch uint64) (r *request) {
	unheard := func(int, wire.Result) {}
	if w := part.AsWrite(); w != nil {
		r = requestOf([]wire.Write{*w}, unheard)
	} else {
		r = requestOfParts([]wire.Txn{*part}, unheard)
	}
	r.source, r.passedBy, r.lastEpoch = fromBackup, from, lastEpoch
	return r
}
