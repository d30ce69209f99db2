package wire

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/kept"
)

// This file holds the prefixes whose history is kept (H1, H4).

// A History is the sealers' record of one prefix. The prefix is first closed to all writes, so that
// an operator can prove what it holds, and is then kept or opened again.
//
//	judged epoch:  any write │ Closed … Still … none │ From … only with versions
type History struct {
	kept.Prefix // From is NoEpoch until it is kept
	// No batch that was judged before Closed is sealed after the epoch Still.
	Closed, Still uint64
}

// Walk implements codec.Walker.
func (h *History) Walk(c *codec.C) {
	h.Prefix.Walk(c)
	codec.Uint(c, &h.Closed)
	codec.Uint(c, &h.Still)
}

// IsKept reports whether the prefix is past being closed.
func (h *History) IsKept() bool { return h.From != NoEpoch }

// Objection returns why a batch that is judged by an epoch may not name a key of the prefix, or NoReason.
func (h *History) Objection(key []byte, judged uint64) Reason {
	switch {
	case judged < h.From:
		return Recovering
	case kept.ValidateKey(key) != nil:
		return BadInput
	}
	return NoReason
}

// Histories are in ascending order, and none starts with another.
type Histories []History

// Walk implements codec.Walker.
func (hs *Histories) Walk(c *codec.C) { codec.List(c, (*[]History)(hs)) }

// Of returns the History that binds a key in a batch that is judged by an epoch, or nil.
func (hs Histories) Of(key []byte, judged uint64) *History {
	lo, hi := 0, len(hs) // Every write comes here, and a search by closure costs twice as much.
	for lo < hi {
		if mid := (lo + hi) / 2; hs[mid].Prefix.Prefix <= string(key) {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	if lo == 0 || !hs[lo-1].Covers(key) || judged < hs[lo-1].Closed {
		return nil
	}
	return &hs[lo-1]
}

// Index returns the place of the History with exactly this prefix, or -1.
func (hs Histories) Index(prefix string) int {
	return slices.IndexFunc(hs, func(h History) bool { return h.Prefix.Prefix == prefix })
}

// ObjectionTo is History.Objection for all a transaction's keys, so that every shard refuses it alike.
func (hs Histories) ObjectionTo(t *Txn, judged uint64) Reason {
	for i := range t.Ops {
		if h := hs.Of(t.Ops[i].Key, judged); h != nil {
			if reason := h.Objection(t.Ops[i].Key, judged); reason != NoReason {
				return reason
			}
		}
	}
	return NoReason
}

// KeptFor returns the Kept of some requests, to which there is no objection.
func (hs Histories) KeptFor(r *Requests, judged uint64) (prefixes kept.Prefixes) {
	add := func(key []byte) {
		if len(prefixes) > 0 && prefixes[len(prefixes)-1].Covers(key) {
			return
		} else if h := hs.Of(key, judged); h != nil && !slices.Contains(prefixes, h.Prefix) {
			prefixes = append(prefixes, h.Prefix)
		}
	}
	for i := 0; r.Date != 0 && i < len(r.Writes); i++ {
		add(r.Writes[i].Key)
	}
	for i := range r.Parts {
		for _, op := range r.Parts[i].Own() {
			add(op.Key)
		}
	}
	return prefixes
}

// A HistoryAction is what a HistoryChange does.
type HistoryAction uint8

// The actions. None undoes KeepPrefix.
const (
	ClosePrefix HistoryAction = iota
	KeepPrefix
	OpenPrefix
)

// A HistoryChange is an operator's decision about one prefix.
type HistoryChange struct {
	Action HistoryAction
	Prefix string
	// These go with ClosePrefix. The sealer that is asked sets JudgedLag.
	Era       uint8
	JudgedLag uint64
	// Closed goes with the others, and names the closing that they end.
	Closed uint64
}

// Walk implements codec.Walker.
func (h *HistoryChange) Walk(c *codec.C) {
	codec.Uint(c, &h.Action)
	c.String(&h.Prefix)
	codec.Uint(c, &h.Era)
	codec.Uint(c, &h.JudgedLag)
	codec.Uint(c, &h.Closed)
}

// AppendVersioned appends the writes of dated requests as their shard applies them: each is followed by
// the put of its version (H2), which has the condition IfChanged. The result is never encoded.
func (r *Requests) AppendVersioned(all []Write) []Write {
	keyBytes := 0
	for i := range r.Writes {
		keyBytes += len(r.Writes[i].Key) + kept.SuffixBytes
	}
	keys := make([]byte, 0, keyBytes)
	for i := range r.Writes {
		w, start := &r.Writes[i], len(keys)
		keys = kept.Stamp{Era: r.Kept.Of(w.Key).Era, Epoch: r.Date, Deleted: w.Delete}.Append(keys, w.Key)
		all = append(all, *w, Write{Key: slices.Clip(keys[start:]), Value: w.Value, Condition: IfChanged, hashed: true, valueSum: w.ValueSum()})
	}
	return all
}

// WithVersions returns a hashed part as its shard applies it in an epoch: each write that changes a key
// under the prefixes is followed by a put of its version (H2). The result is never encoded.
func (t *Txn) WithVersions(prefixes kept.Prefixes, epoch uint64, changes func(*Op) bool) Txn {
	own, out := t.Own(), *t
	out.Ops = append(make([]Op, 0, len(t.Ops)+len(own)), t.Ops[:t.Before]...)
	for i := range own {
		op := &own[i]
		out.Ops = append(out.Ops, *op)
		if p := prefixes.Of(op.Key); p != nil && op.Kind != OpCheck && changes(op) {
			stamp := kept.Stamp{Era: p.Era, Epoch: epoch, Deleted: op.Kind == OpDelete}
			out.Ops, out.versions = append(out.Ops, Op{Key: stamp.Of(op.Key), Value: op.Value}), out.versions+1
		}
	}
	out.Ops = append(out.Ops, t.Ops[len(t.Ops)-int(t.After):]...)
	return out
}

// Signed returns how many of the operations that the publisher signed the part is for, and how many there are.
func (t *Txn) Signed() (here, total uint8) {
	return uint8(len(t.Own()) - int(t.versions)), uint8(len(t.Ops) - int(t.versions))
}
