// Package bench drives a cluster with an open-loop load, times it, and compares
// every answer with what was acknowledged.
package bench

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"time"
)

// A Kind is what an Op does.
type Kind uint8

// The kinds of operation.
const (
	Put Kind = iota
	Delete
	Get
	GetAbsent // of a key that was never written
	Range
)

// An Op is one request of a load.
type Op struct {
	At        time.Duration // from the start of the run
	Kind      Kind
	Key       []byte
	ValueSeed uint64
	ValueSize int
	End       []byte
	Limit     int
	// A read names the epoch this many before the newest, unless that is 0.
	EpochsBehind int
	// TxnKeys, unless 0, says that the write is one of a transaction of so many, which follow each other in a lane.
	TxnKeys int
}

// A Load is what to send. Each of its lanes is in order of time, is sent by its
// own goroutine, and gives the same operations whenever it is iterated.
type Load struct {
	Preload, Run []iter.Seq[Op]
	Duration     time.Duration
	// PreloadEnds, unless nil, has the last few writes of each of Preload's lanes.
	PreloadEnds []iter.Seq[Op]
	// PreloadNear, unless nil, returns the preload's writes from the first to the last key of each span, and a few more.
	PreloadNear func(spans iter.Seq2[[]byte, []byte]) []iter.Seq[Op]
	// PreloadCount and ReadCount are how many writes the preload has, and reads the run.
	PreloadCount, ReadCount int
	// Distinct says that the preload puts each key once, so that its outcomes need no record.
	Distinct bool
	// Round is the Spec's, or 0 for a trace.
	Round int
	// Every key is in [Start, End). An empty End has no bound.
	Start, End []byte
}

// To tell whether a run was made before, probeWrites of the first probeOps of its lanes are looked up.
const probeWrites, probeOps = 8, 16

// wasRun reports whether the registry shows one of the run's first writes. valueOf
// returns a key's value, or nil.
func (l *Load) wasRun(valueOf func(key []byte) []byte) bool {
	const tellingBytes = 8 // A shorter value may be there by chance.
	probes := 0
	for _, lane := range l.Run {
		ops := 0
		for op := range lane {
			if ops++; ops > probeOps || probes == probeWrites {
				break
			}
			if op.Kind == Put && op.ValueSize >= tellingBytes {
				if probes++; bytes.Equal(valueOf(op.Key), op.appendValue(nil)) {
					return true
				}
			}
		}
	}
	return false
}

// appendValue appends the incompressible value of a Put.
func (op *Op) appendValue(dst []byte) []byte {
	var r rand.PCG
	r.Seed(op.ValueSeed, uint64(op.ValueSize))
	return appendRandom(dst, &r, op.ValueSize)
}

func appendRandom(dst []byte, r *rand.PCG, n int) []byte {
	for ; n >= 8; n -= 8 {
		dst = binary.LittleEndian.AppendUint64(dst, r.Uint64())
	}
	for last := r.Uint64(); n > 0; n, last = n-1, last>>8 {
		dst = append(dst, byte(last))
	}
	return dst
}
