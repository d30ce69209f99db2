package history

import (
	"context"
	"encoding/binary"
	"errors"
	mathrand "math/rand/v2"
	"slices"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file sends transactions. Half are transfers among accounts that nothing else writes. The others
// take their keys from the plain writes, or have only new ones.

const (
	// writesPerTxn sets the rate of transactions from Options.Rate.
	writesPerTxn = 10
	accounts     = 96
	// A transaction has up to maxTxnKeys beside its marker.
	maxTxnKeys   = 4
	balanceBytes = 8
)

// balanceOf returns what an account holds. One without a record has nothing.
func balanceOf(value []byte) int64 {
	if len(value) < balanceBytes {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

func (r *Recorder) openBank() {
	var bank []Hex
	for range accounts {
		k := r.keys.add(pick(r.layout.Load().Shards))
		r.bank, bank = append(r.bank, k), append(bank, k.bytes)
	}
	r.log.add(Event{Bank: bank})
}

// watchBank proves all the accounts at each epoch, until ctx ends. After a failure it goes on from the newest.
func (r *Recorder) watchBank(ctx context.Context) {
	var keys [][]byte
	for _, k := range r.bank {
		keys = append(keys, k.bytes)
	}
	for next := r.roots.latest(); wait.For(ctx, retryInterval); {
		for ; next <= r.roots.latest() && ctx.Err() == nil; next++ {
			if r.proveMany(ctx, new(next), 0, keys) == nil {
				next = r.roots.latest()
			}
		}
	}
}

// newTxn returns a transaction that has only its marker: a new key, whose record shows whether it was applied.
func (r *Recorder) newTxn() *op {
	marker := r.keys.add(pick(r.layout.Load().Shards))
	return &op{r: r, isTxn: true, keys: []*key{marker}, writes: []client.Write{{Key: marker.bytes, Value: randomValue()}}}
}

func (r *Recorder) randomTxn(ctx context.Context) {
	if r.unproven.full() {
		return
	}
	var o *op
	switch mathrand.N(4) {
	case 0:
		o = r.amongWrites()
	case 1:
		o = r.ofNewKeys(1 + mathrand.N(maxTxnKeys))
	default:
		o = r.transfer(ctx)
	}
	if o != nil {
		o.begin().persist(ctx)
	}
}

// ofNewKeys returns a transaction that writes a new key in each of so many shards, or in all.
func (r *Recorder) ofNewKeys(shards int) *op {
	o := r.newTxn()
	for _, k := range r.newKeys(sample(r.layout.Load().Shards, shards)) {
		o.keys, o.writes = append(o.keys, k), append(o.writes, client.Write{Key: k.bytes, Value: randomValue()})
	}
	return o
}

// amongWrites returns a transaction that vies with plain writes for its keys.
func (r *Recorder) amongWrites() *op {
	o := r.newTxn()
	o.contended = true
	taken := map[*key]bool{}
	for range 1 + mathrand.N(maxTxnKeys) {
		switch k, w := r.drawWrite(); {
		case taken[k]:
		case oneIn(2) && (w.IfAbsent || w.IfValueHash != nil):
			taken[k], o.checks = true, append(o.checks, client.Check{Key: k.bytes, ValueHash: w.IfValueHash})
		default:
			taken[k], o.keys, o.writes = true, append(o.keys, k), append(o.writes, w)
		}
	}
	return o
}

// transfer reads some accounts, and returns a transaction that moves an amount from the first
// to the second if none of them has changed. It returns nil if they cannot be read.
func (r *Recorder) transfer(ctx context.Context) *op {
	from := r.bank
	if oneIn(4) {
		from = from[:2*maxTxnKeys] // These are the busy ones.
	}
	chosen := sample(from, 2+mathrand.N(maxTxnKeys-1))
	var keys [][]byte
	var saw uint64
	r.keys.update(func() {
		for _, k := range chosen {
			keys, saw = append(keys, k.bytes), max(saw, k.patientSaw)
		}
	})
	many := r.proveMany(ctx, nil, saw, keys)
	if many == nil {
		return nil
	}
	o, amount := r.newTxn(), 1+mathrand.Int64N(3)
	o.contended = true
	for i, k := range chosen {
		check := client.Unchanged(&client.Answer{Key: k.bytes, Answer: many.Answers[i]})
		if i >= 2 {
			o.checks = append(o.checks, check)
			continue
		}
		amount = -amount
		w := client.Write{Key: k.bytes, IfAbsent: check.ValueHash == nil, IfValueHash: check.ValueHash}
		if balance := balanceOf(many.Answers[i].Value) + amount; balance == 0 {
			w.Delete = true
		} else {
			w.Value = slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(balance)), randomValue())
		}
		o.keys, o.writes = append(o.keys, k), append(o.writes, w)
	}
	return o
}

// demandTxn requires that a transaction of new keys is sealed. Call it when all shards have a quorum.
func (r *Recorder) demandTxn(ctx context.Context) {
	try := func() bool { return r.ofNewKeys(client.MaxTxnKeys-1).begin().send(ctx, r.patient) == client.Sealed }
	if !r.insist(ctx, try) {
		r.Fail(errors.New("healthy shards sealed no transaction"))
	}
}
