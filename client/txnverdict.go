package client

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file gathers what proofs show of a transaction's keys. Each shard records only its own failed condition, and two
// may do so in different epochs. The first of those counts, so that every call under one id names the same (T9).

func (t *transaction) conditional() []bool {
	conditional := make([]bool, len(t.whole.Ops))
	for i := range t.whole.Ops {
		conditional[i] = t.whole.Ops[i].Condition != wire.Always
	}
	return conditional
}

// verdict returns what is proven of the whole. The caller holds mu.
func (t *transaction) verdict() verify.Verdict { return verify.TxnVerdict(t.verdicts, t.conditional()) }

// learn adds what a proof shows, and returns what then ends the attempts. That is a failure even if an earlier one may yet be found.
func (t *transaction) learn(proof *outcomes.Proof) verify.Verdict {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.whole.Ops {
		t.verdicts[i] = t.verdicts[i].Or(proof.Verdict(verify.Request{Key: t.whole.Ops[i].Key, Fingerprint: t.fingerprint, IDEpoch: t.id.Epoch}))
	}
	return t.soFar()
}

// merge is learn for the verdicts of an inquiry.
func (t *transaction) merge(verdicts []verify.Verdict) verify.Verdict {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, v := range verdicts {
		t.verdicts[i] = t.verdicts[i].Or(v)
	}
	return t.soFar()
}

func (t *transaction) soFar() verify.Verdict {
	v := t.verdict()
	if v.Outcome == verify.Doomed {
		v.Outcome = verify.ConditionFailed
	}
	return v
}

func (t *transaction) asCase(p *pending) *outcomes.Case[*pending] {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &outcomes.Case[*pending]{
		Owner: p, Request: verify.Request{Fingerprint: t.fingerprint, IDEpoch: t.id.Epoch},
		Conditional: t.conditional(), Verdicts: slices.Clone(t.verdicts),
	}
	for i := range t.whole.Ops {
		c.Keys = append(c.Keys, t.whole.Ops[i].Key)
	}
	return c
}

// result is called with mu held.
func (t *transaction) result(doubt Reason) Result {
	id, proven := t.term.publicID(t.id), t.verdict()
	if v := verdictFrom(proven); v.proven {
		return v.result(id, t.attempts, false, "")
	} else if proven.Outcome != verify.Doomed {
		return t.failure.result(id, t.attempts, t.term.live, doubt)
	}
	// ConditionFailed promises the epoch, which another call might find to be earlier.
	v := verdict{reason: cmp.Or(t.failure.reason, doubt, Unreachable), detail: "a condition has failed, but some shard has not shown whether another did so earlier"}
	return v.result(id, t.attempts, false, "")
}
