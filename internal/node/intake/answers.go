package intake

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file keeps the answers to writes until they may be given, and takes back the writes that a shard has let go.

type answer struct {
	ticket replica.Ticket
	result wire.Result
}

// Decide implements replica.Host. The answer waits for Release.
func (in *Intake) Decide(t replica.Ticket, result wire.Result) {
	if result.Outcome == wire.Sealed {
		in.sealed++
	}
	in.Answer(t, result)
	in.shards.Soon()
}

// Answer is Decide for what no replica of this node has decided.
func (in *Intake) Answer(t replica.Ticket, result wire.Result) {
	in.answers = append(in.answers, answer{t, result})
}

// Refuse gives the answer to an appeal that has not been taken, at once.
func (*Intake) Refuse(t replica.Ticket, why wire.Reason) { refuse(t, why) }

// Release gives the answers out. The node calls it only when every sealed
// epoch is readable, so that an acknowledged write can be read back at once.
func (in *Intake) Release() {
	for _, a := range in.answers {
		a.ticket.Request.(*request).decided(int(a.ticket.Index), a.result)
	}
	clear(in.answers)
	// Those of a seal show how many there usually are. A bulk load leaves room for many more.
	const fewAnswers, slack = 256, 8
	if used := len(in.answers); used > fewAnswers && cap(in.answers) > slack*max(used, slack*fewAnswers) {
		in.answers = nil
	}
	in.answers = in.answers[:0]
}

// A readmission is a write with its ticket, or a part.
type readmission struct {
	ticket replica.Ticket
	write  *wire.Write
	part   *replica.Part
	again  bool // a shard has had it, and given it back
}

// Readmit implements replica.Host.
func (in *Intake) Readmit(t replica.Ticket, w *wire.Write) {
	in.readmitted = append(in.readmitted, readmission{ticket: t, write: w, again: true})
	in.shards.Soon()
}

// ReadmitPart implements replica.Host.
func (in *Intake) ReadmitPart(p *replica.Part) {
	in.readmitted = append(in.readmitted, readmission{part: p, again: true})
	in.shards.Soon()
}

// NewEpoch has the writes that came before their epoch admitted again.
func (in *Intake) NewEpoch() {
	in.readmitted = append(in.readmitted, in.early...)
	in.early, in.earlyBytes = nil, 0
}

// Returned reports whether any writes or parts wait for AdmitReturned.
func (in *Intake) Returned() bool { return len(in.readmitted) > 0 }

// AdmitReturned judges anew all that the shards have given back. Each is taken, perhaps by another shard, or refused.
func (in *Intake) AdmitReturned() {
	again := in.readmitted
	in.readmitted = nil
	if len(again) > 0 {
		// They are still in the counts, and would be refused for their own size.
		in.CountHeld()
	}
	for _, r := range again {
		if r.part != nil {
			in.admitPart(r.part, wire.NoReason, r.again)
		} else {
			in.admit(r.write, r.ticket, wire.NoReason, r.again)
		}
	}
}
