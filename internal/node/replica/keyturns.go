package replica

import "github.com/shardroot/shardroot/internal/format/wire"

// This file lets a key whose history is kept change only once in an epoch, so that no write to it is superseded (H8).

// maxWaitingForKey writes wait for one key. Any further one would be past its signature's deadline before its turn.
const maxWaitingForKey = 3

// A keyTurn says when a write may be ordered.
type keyTurn uint8

const (
	thisTurn keyTurn = iota
	laterTurn
	noTurn
)

// keyTurns knows the keys of one date's batches by their hashes. Two that share one only take turns needlessly.
type keyTurns struct {
	date  uint64
	first map[uint32]*wire.Write
	// leaves has the states in which the other writes to those keys would leave them.
	leaves map[keyState]bool
	// waiting counts the writes that have been put off in this epoch.
	waiting map[uint32]int
}

// A keyState has the zero hash for a key without a record.
type keyState struct {
	key   uint32
	value wire.Hash
}

func stateAfter(w *wire.Write) keyState {
	if w.Delete {
		return keyState{key: w.KeyHash()}
	}
	return keyState{w.KeyHash(), w.ValueSum()}
}

// stateFor returns the state that meets a write's condition. It has one.
func stateFor(w *wire.Write) keyState {
	if w.Condition == wire.IfAbsent {
		return keyState{key: w.KeyHash()}
	}
	return keyState{w.KeyHash(), w.ValueHash}
}

// begin comes before each dated batch, which has at most so many writes.
func (t *keyTurns) begin(date uint64, writes int) {
	if t.date != date {
		t.date, t.first, t.leaves = date, make(map[uint32]*wire.Write, writes), nil
	}
}

// take gives w its turn, which is a later one if it yields. A write may follow others to its key if
// its condition must fail after any of them that is applied. So all who vie for one key are answered at once.
func (t *keyTurns) take(w *wire.Write, yields bool) keyTurn {
	key := w.KeyHash()
	first, waiting := t.first[key], t.waiting[key]
	switch {
	case yields || waiting > 0:
	case first == nil:
		t.first[key] = w
		return thisTurn
	case w.Condition != wire.Always && stateFor(w) != stateAfter(first) && !t.leaves[stateFor(w)]:
		if t.leaves == nil {
			t.leaves = map[keyState]bool{}
		}
		t.leaves[stateAfter(w)] = true
		return thisTurn
	}
	if waiting >= maxWaitingForKey {
		return noTurn
	}
	if t.waiting == nil {
		t.waiting = map[uint32]int{}
	}
	t.waiting[key]++
	return laterTurn
}

// claims has the keys that waiting parts of whole transactions would write, each with the epoch from which writes yield.
// A part cannot be offered after a write to its key (T3), so a busy key would otherwise keep it out for ever.
type claims map[string]uint64

// claims puts a favoured or appealed part before any write, and a called one before those that are no older.
func (q *partQueue) claims() (c claims) {
	for _, p := range q.waiting {
		from := p.Txn.ID.Epoch
		if p.rank > 0 || p.PassedBy != 0 {
			from = 0
		} else if p.turn != Called {
			continue
		}
		if c == nil {
			c = claims{}
		}
		for _, op := range p.Txn.Own() {
			if other, claimed := c[string(op.Key)]; op.Kind != wire.OpCheck && (!claimed || from < other) {
				c[string(op.Key)] = from
			}
		}
	}
	return c
}

func (c claims) bar(w *wire.Write) bool {
	from, claimed := c[string(w.Key)]
	return claimed && w.ID.Epoch >= from
}
