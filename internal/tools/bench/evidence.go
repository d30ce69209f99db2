package bench

import (
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"
)

// maxEvidence is how many wrong answers of each sort a report describes.
const maxEvidence = 100

// Evidence describes one wrong answer.
type Evidence struct {
	KeyHex string `json:"key_hex"` // of a range, its start
	Epoch  uint64 `json:"epoch"`
	What   string `json:"what"`
}

// A mismatch is a read, or a second acknowledgement, that does not fit the last acknowledged write.
type mismatch struct{ got, want event }

// explain finds the keys and values behind the mismatches' hashes, among the load's writes.
func (l *ledger) explain(mismatches []mismatch, lanes []iter.Seq[Op]) (all []Evidence) {
	if len(mismatches) == 0 {
		return nil
	}
	type write struct{ key, value uint64 }
	wanted := map[uint64]bool{}
	for _, m := range mismatches {
		wanted[m.got.key] = true
	}
	var mu sync.Mutex
	keys, values := map[uint64][]byte{}, map[write]string{}
	eachLane(lanes, func(lane iter.Seq[Op]) {
		for op := range lane {
			if key := l.hash(op.Key); wanted[key] && op.Kind <= Delete {
				value := op.write().Value
				mu.Lock()
				if keys[key] = slices.Clone(op.Key); op.Kind == Put {
					values[write{key, l.hash(value)}] = fmt.Sprintf("the %d bytes %.8x.. that were due at %v", len(value), value, op.At.Round(time.Millisecond))
				}
				mu.Unlock()
			}
		}
	})
	describe := func(e event) string {
		if text, ok := values[write{e.key, e.value}]; ok {
			return text
		} else if e.value == 0 {
			return "no record"
		}
		return "a value that this load never writes to the key"
	}
	for _, m := range mismatches {
		verb := map[eventKind]string{sealedWrite: "a second acknowledgement was for", read: "a read showed", omission: "a range showed"}[m.got.kind]
		all = append(all, Evidence{
			fmt.Sprintf("%x", keys[m.got.key]), uint64(m.got.epoch),
			fmt.Sprintf("%s %s, but the last write acknowledged, by epoch %d, left %s", verb, describe(m.got), m.want.epoch, describe(m.want)),
		})
	}
	return all
}
