package sim_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
)

// This file holds the clients that send transactions, and the model's rules for them. The model
// takes from the cluster only which parts each commit batch names.

// accountCount is how many keys only transfers write. Their balances add up to zero in every epoch.
const accountCount = 12

type transactors struct {
	txns map[wire.Fingerprint]*txn
	// taken has the transactions that have been applied, in order.
	taken []*txn
}

// A txn is what a client knows of one transaction, and what the model does.
type txn struct {
	wire.Txn
	bornAt time.Duration
	rounds int
	// open counts, for each operation, the attempts at its part that have not been refused.
	open    []int
	answers []wire.Result
	answer  wire.Result // the first that decided it

	epoch    uint64   // in which it was applied, or zero
	failedIn []uint64 // the epochs in which some shard found a condition false
	sealedBy []*batch // for each operation
}

func (x *txn) String() string { return fmt.Sprintf("transaction %x", x.ID.Nonce[:tagBytes]) }

func (x *txn) decided() bool { return x.answer.Epoch != 0 }

func accountName(i int) []byte { return append(keyName(i*keyCount/accountCount), '$') }

func balanceOf(value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value[tagBytes:]))
}

// newTxn signs a transaction. The value of each put gets a tag in front that no other transaction has.
func (c *cluster) newTxn(ops ...wire.Op) *txn {
	x := &txn{Txn: wire.Txn{ID: wire.RequestID{Epoch: c.epoch()}, Ops: ops}, bornAt: c.Now()}
	x.open, x.sealedBy = make([]int, len(ops)), make([]*batch, len(ops))
	binary.LittleEndian.PutUint64(x.ID.Nonce[:], c.Rand.Uint64())
	slices.SortFunc(ops, func(a, b wire.Op) int { return slices.Compare(a.Key, b.Key) })
	for i := range ops {
		if ops[i].Kind == wire.OpPut {
			ops[i].Value = slices.Concat(x.ID.Nonce[:tagBytes], ops[i].Value)
		}
	}
	c.signer.SignTxnGroup([]*wire.Txn{&x.Txn}, x.ID.Nonce)
	c.txns[x.Fingerprint()] = x
	return x
}

// unchanged returns a check that a key is as the newest epoch has it.
func (c *cluster) unchanged(key []byte) wire.Op {
	if value, ok := c.epochs[c.epoch()].records[string(key)]; ok {
		return wire.Op{Kind: wire.OpCheck, Key: key, Condition: wire.IfValueHash, ValueHash: sha256.Sum256(value)}
	}
	return wire.Op{Kind: wire.OpCheck, Key: key, Condition: wire.IfAbsent}
}

// transfer moves amounts from the first of some accounts to the others. One that is left empty is deleted.
func (c *cluster) transfer(accounts ...int) *txn {
	ops, amount := make([]wire.Op, len(accounts)), 1+c.Rand.Int64N(3)
	for i, account := range accounts {
		op := c.unchanged(accountName(account))
		balance := balanceOf(c.epochs[c.epoch()].records[string(op.Key)]) + amount
		if i == 0 {
			balance -= amount * int64(len(accounts))
		}
		if op.Kind = wire.OpDelete; balance != 0 {
			op.Kind, op.Value = wire.OpPut, binary.BigEndian.AppendUint64(nil, uint64(balance))
		}
		ops[i] = op
	}
	return c.newTxn(ops...)
}

// randomTxn returns a transfer, or a transaction on the keys of the plain writes. Some of
// those check one key and write another, as two must that are to skew each other.
func (c *cluster) randomTxn() *txn {
	if c.busyKeys > 0 {
		return c.busyTxn()
	} else if c.Chance(50) {
		return c.transfer(c.Rand.Perm(accountCount)[:2+c.Rand.IntN(2)]...)
	}
	var ops []wire.Op
	stride := pick(c, []int{1, keyCount / 6})
	for i, key := range c.Rand.Perm(keyCount / stride)[:1+c.Rand.IntN(4)] {
		op := c.unchanged(keyName(key * stride))
		if i == 0 || c.Chance(60) {
			if op.Kind = pick(c, []wire.OpKind{wire.OpPut, wire.OpPut, wire.OpDelete}); c.Chance(70) {
				op.Condition, op.ValueHash = wire.Always, wire.Hash{}
			}
		}
		ops = append(ops, op)
	}
	return c.newTxn(ops...)
}

// startTransacting has clients send transactions until writeGap is zero. Some seeds
// have few, so that plain cuts come between those with a commit batch.
func (c *cluster) startTransacting(seed uint64) {
	gap := c.interval * []time.Duration{1, 3, 30}[seed%3] / 10
	var next func()
	next = func() {
		if c.writeGap != 0 {
			c.persistTxn(c.randomTxn())
			c.After(c.UpTo(2*gap), next)
		}
	}
	next()
}

// persistTxn sends a transaction, and again with the same id until it is decided. Some clients
// have an old map, leave a shard out, or send one of the parts late.
func (c *cluster) persistTxn(x *txn) {
	shards := c.current
	if c.Chance(10) {
		shards = c.epochs[c.before(c.epoch())].shards
	}
	for _, s := range shards {
		if len(x.In(s.Lo, s.Hi)) == 0 || c.Chance(4) {
			continue
		}
		to, delay := s.Primary, time.Duration(0)
		if to == 0 || c.Chance(4) {
			to = pick(c, c.nodes).ID
		}
		if c.Chance(10) {
			delay = c.UpTo(2 * c.interval)
		}
		c.After(delay, func() { c.submitPart(to, x, x.Part(s.Lo, s.Hi)) })
	}
	if x.rounds++; x.rounds == 3 {
		c.appealTxn(x)
	}
	if x.rounds < maxAttempts {
		c.After(c.UpTo(6*c.interval), func() {
			if !x.decided() || c.Chance(15) {
				c.persistTxn(x)
			}
		})
	}
}

// submitTxn sends each part to its primary, except those of some shards.
func (c *cluster) submitTxn(x *txn, except ...uint32) {
	for _, s := range c.current {
		if len(x.In(s.Lo, s.Hi)) > 0 && s.Primary != 0 && !slices.Contains(except, s.Shard) {
			c.submitPart(s.Primary, x, x.Part(s.Lo, s.Hi))
		}
	}
}

// submitPart makes one attempt at one part.
func (c *cluster) submitPart(to wire.Peer, x *txn, part wire.Txn) {
	c.submitPartBy((*node.Node).SubmitParts, to, x, part)
}

func (c *cluster) submitPartBy(send func(*node.Node, []wire.Txn, func(int, wire.Result)), to wire.Peer, x *txn, part wire.Txn) {
	p := c.Find(to)
	if p == nil {
		return
	}
	open := x.open[part.Before:][:len(part.Own())]
	for i := range open {
		open[i]++
	}
	// Each node puts its own copy of the signer there, and would take another's for a second publisher.
	part.Proof.Group = new(*part.Proof.Group)
	answered := false
	send((&process{Process: p}).node(), []wire.Txn{part}, func(_ int, r wire.Result) {
		if answered {
			c.Failf("%v answered one attempt at %v twice", to, x)
		}
		if answered = true; p.Machine != nil {
			c.checkTxnAnswer(to, x, open, r)
		}
	})
}

func (c *cluster) checkTxnAnswer(from wire.Peer, x *txn, open []int, r wire.Result) {
	c.Record([]byte{byte(r.Outcome), byte(r.Reason), byte(r.Epoch)})
	failed := wire.Result{Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: r.Epoch}
	switch {
	case r.Reason == wire.IDTooOld && c.epoch() <= x.ID.Epoch+c.genesis.IDSeals():
		c.Failf("R7: %v calls the id of %v too old, in epoch %d", from, x, c.epoch())
	case r.Outcome == wire.Unknown:
	case r.Outcome == wire.Refused && r.Reason != wire.ConditionFailed:
		for i := range open {
			open[i]--
		}
		if x.epoch != 0 && slices.Contains(x.open, 0) {
			c.Failf("T9: %v is in epoch %d, though every attempt at one of its parts was refused", x, x.epoch)
		}
	case r == failed && slices.Contains(x.failedIn, r.Epoch):
	case r != wire.Result{Outcome: wire.Sealed, Epoch: x.epoch} || x.epoch == 0:
		c.Failf("promise 1, T9: %v answered %v with %+v; it was applied in epoch %d, and failed in %v",
			from, x, r, x.epoch, x.failedIn)
	case !x.decided():
		for i, op := range x.Ops {
			c.checkDurable(x, promised{op.Key, x.ID, x.Fingerprint(), x.bornAt, x.epoch, x.sealedBy[i]})
		}
	}
	if x.answers = append(x.answers, r); !x.decided() {
		x.answer = r
	}
}

// commit sends transactions from next until one is acknowledged, and returns that.
func (c *cluster) commit(next func() *txn) (x *txn) {
	c.t.Helper()
	var nextTry time.Duration
	c.await("a transaction", func() bool {
		if x != nil && x.answer.Outcome == wire.Sealed {
			return true
		}
		if c.Now() >= nextTry {
			if x == nil || x.decided() || c.epoch() > x.ID.Epoch+c.genesis.IDSeals() {
				x = next()
			}
			c.submitTxn(x)
			nextTry = c.Now() + c.interval/2
		}
		return false
	})
	return x
}

// commitToEachShard requires that one transaction writes to all shards.
func (c *cluster) commitToEachShard() *txn {
	c.t.Helper()
	return c.commit(func() *txn {
		var ops []wire.Op
		for _, s := range c.current {
			ops = append(ops, wire.Op{Key: c.keyIn(s, '#')})
		}
		return c.newTxn(ops...)
	})
}

func (e *sealedEpoch) meets(ops []wire.Op) bool {
	return !slices.ContainsFunc(ops, func(op wire.Op) bool {
		value, present := e.records[string(op.Key)]
		return op.Condition == wire.IfAbsent && present ||
			op.Condition == wire.IfValueHash && (!present || sha256.Sum256(value) != op.ValueHash)
	})
}

// A sealing is what the cuts of one epoch have done so far.
type sealing struct {
	*sealedEpoch
	plain map[string]bool // the keys that plain writes have written
	taken []*txn
	// failed has the parts that have failed on keys which no plain write has written since.
	failed []wire.Txn
}

func (e *sealing) overtake(key string) {
	e.failed = slices.DeleteFunc(e.failed, func(part wire.Txn) bool {
		return slices.ContainsFunc(part.Own(), func(op wire.Op) bool { return op.Condition != wire.Always && string(op.Key) == key })
	})
}

// tryParts tests the conditions of a sealed batch's parts, after its plain writes.
func (c *cluster) tryParts(e *sealing, b *batch) {
	for _, part := range b.Parts() {
		switch x := c.txns[part.Fingerprint()]; {
		case x == nil:
			c.Failf("shard %d sealed a part of a transaction that nobody made", b.Shard)
		case x.epoch != 0:
			c.Failf("T8: %v is applied in epoch %d, and a part of it is ordered again", x, x.epoch)
		case !e.meets(part.Own()):
			e.failed = append(e.failed, part)
		}
	}
}

// takeParts notes the parts that a commit batch takes of the batch before it.
func (c *cluster) takeParts(e *sealing, offering, commit *batch) {
	if offering.OfferEpoch() != e.header.Epoch {
		c.Failf("T4: epoch %d takes offers of shard %d that were judged in %d", e.header.Epoch, commit.Shard, offering.Judged)
	}
	for i, part := range offering.Parts() {
		x := c.txns[part.Fingerprint()]
		if x == nil || !commit.Commit().Taken.Has(i) {
			continue
		}
		for k := range part.Own() {
			x.sealedBy[int(part.Before)+k] = offering
		}
		if !slices.Contains(e.taken, x) {
			e.taken = append(e.taken, x)
		}
	}
}

// applyTxns requires that the epoch equals its plain writes, and then whole transactions in any order.
func (c *cluster) applyTxns(e *sealing) {
	epoch, uses := e.header.Epoch, map[string]wire.OpKind{}
	for _, part := range e.failed {
		x := c.txns[part.Fingerprint()]
		x.failedIn = append(x.failedIn, epoch)
	}
	for _, x := range e.taken {
		switch {
		case slices.Contains(x.sealedBy, nil):
			c.Failf("T5: epoch %d shows only a part of %v", epoch, x)
		case len(x.failedIn) > 0:
			c.Failf("T8: %v is applied in epoch %d, though its condition failed in %v", x, epoch, x.failedIn)
		case slices.Contains(x.open, 0):
			c.Failf("T9: %v is applied in epoch %d, though every attempt at one of its parts was refused", x, epoch)
		case !e.meets(x.Ops):
			c.Failf("T3: %v is applied in epoch %d, though its conditions are false", x, epoch)
		}
		for _, op := range x.Ops {
			other, shared := uses[string(op.Key)]
			if shared && (op.Kind != wire.OpCheck || other != wire.OpCheck) {
				c.Failf("T3: epoch %d is not serializable: %v shares %s with another", epoch, x, op.Key)
			} else if op.Kind != wire.OpCheck && e.plain[string(op.Key)] {
				c.Failf("T3: %v hides a plain write to %s in epoch %d", x, op.Key, epoch)
			}
			uses[string(op.Key)] = op.Kind
		}
	}
	for _, x := range e.taken {
		x.epoch, c.taken = epoch, append(c.taken, x)
		for _, op := range x.Ops {
			switch op.Kind {
			case wire.OpPut:
				e.records[string(op.Key)] = op.Value
			case wire.OpDelete:
				delete(e.records, string(op.Key))
			}
		}
	}
	var sum int64
	for i := range accountCount {
		sum += balanceOf(e.records[string(accountName(i))])
	}
	if sum != 0 {
		c.Failf("T5: the balances of epoch %d add up to %d: %v", epoch, sum, slices.Sorted(maps.Keys(uses)))
	}
}
