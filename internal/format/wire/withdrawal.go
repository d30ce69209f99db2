package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds the write by which a publisher takes another back (R23). Its value is what the other's Digest is
// the hash of, so the two have one Fingerprint, and a shard decides only the first of them (R7).

var errFalseWithdrawal = errors.New("a withdrawal's value is not a write or a transaction with its id and its key")

// Withdraws reports whether w is a withdrawal.
func (w *Write) Withdraws() bool { return w.Condition == Never }

// Withdrawal returns the hashed withdrawal of w.
func (w *Write) Withdrawal() Write {
	return withdrawal(w.ID, w.Key, w.appendDigested(nil, new(w.ValueSum())))
}

// Withdrawal returns the hashed withdrawal of t from the shard that has key, which is one of its own.
func (t *Txn) Withdrawal(key []byte) Write { return withdrawal(t.ID, key, t.appendDigested(nil)) }

func withdrawal(id RequestID, key, digested []byte) Write {
	w := Write{ID: id, Key: bytes.Clone(key), Value: digested, Condition: Never}
	w.Hash()
	return w
}

// Withdrawn returns what a withdrawal takes back, with its values withheld. A write is one operation.
func (w *Write) Withdrawn() (*Txn, error) {
	rest, isTxn := bytes.CutPrefix(w.Value, []byte(txnTag))
	rest, hasID := bytes.CutPrefix(rest, append(binary.BigEndian.AppendUint64(nil, w.ID.Epoch), w.ID.Nonce[:]...))
	if !hasID || w.Delete {
		return nil, errFalseWithdrawal
	}
	t := &Txn{ID: w.ID}
	err := codec.Decode(rest, codec.Func(func(c *codec.C) {
		count := uint32(1)
		if isTxn {
			codec.Uint(c, &count)
		}
		if count > MaxTxnKeys {
			c.Fail("too many operations")
			return
		}
		t.Ops = make([]Op, count)
		for i := range t.Ops {
			o := &t.Ops[i]
			o.walkTerms(c)
			o.Withheld = new(Hash)
			if c.Fixed(o.Withheld[:]); isTxn {
				c.Bytes(&o.Key)
			} else {
				o.Key = make([]byte, len(w.Key))
				c.Fixed(o.Key)
			}
		}
	}))
	if err != nil || slices.ContainsFunc(t.Ops, func(o Op) bool { return len(o.Key) > MaxKeyBytes }) ||
		!slices.ContainsFunc(t.Ops, func(o Op) bool { return o.Kind != OpCheck }) ||
		!slices.ContainsFunc(t.Ops, func(o Op) bool { return bytes.Equal(o.Key, w.Key) }) {
		return nil, errFalseWithdrawal
	}
	return t, nil
}

// Successor returns the id under which a write goes on that was withdrawn. Every client
// finds the same one, so retries that start from any of a write's ids are still applied at most once.
func (id RequestID) Successor() RequestID {
	sum := sha256.Sum256(id.Nonce[:])
	return RequestID{Epoch: id.Epoch, Nonce: [16]byte(sum[:])}
}
