package main

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

const valueBytes = 200

// A workload draws one shard's records and writes, and knows the true state.
type workload struct {
	random *rand.ChaCha8
	first  []Record // the records at the start, in ascending order
	values map[string][]byte
}

func newWorkload(records int) *workload {
	w := &workload{random: rand.NewChaCha8([32]byte{}), values: map[string][]byte{}}
	for range records {
		w.first = append(w.first, w.put(w.newKey()))
	}
	slices.SortFunc(w.first, func(a, b Record) int { return bytes.Compare(a.Key, b.Key) })
	// Neighbouring keys lie together in memory, as they do in a page read from a store.
	keys := make([]byte, 0, records*keyBytes)
	for i, r := range w.first {
		keys = append(keys, r.Key...)
		w.first[i].Key = slices.Clip(keys[i*keyBytes:])
	}
	return w
}

func (w *workload) bytes(n int) []byte {
	b := make([]byte, n)
	_, _ = w.random.Read(b)
	return b
}

func (w *workload) newKey() []byte {
	key := w.bytes(keyBytes)
	key[0], key[1] = shardLo[0], shardLo[1]+key[1]%(shardHi[1]-shardLo[1])
	return key
}

// oldKey draws evenly from the first n keys.
func (w *workload) oldKey(n int) []byte { return w.first[w.random.Uint64()%uint64(n)].Key }

func (w *workload) put(key []byte) Record {
	w.values[string(key)] = w.bytes(valueBytes)
	return Record{key, w.values[string(key)]}
}

// writes returns 70% inserts and 30% updates, drawn evenly.
func (w *workload) writes(n int) (batch []Record) {
	for range n {
		key := w.newKey()
		if w.random.Uint64()%10 >= 7 {
			key = w.oldKey(len(w.first))
		}
		batch = append(batch, w.put(key))
	}
	return batch
}

// claims returns true claims about n records and n absent keys.
func (w *workload) claims(n int) (records, absences []Record) {
	for range n {
		key := w.oldKey(len(w.first))
		records, absences = append(records, Record{key, w.values[string(key)]}), append(absences, Record{Key: w.newKey()})
	}
	return records, absences
}

// starts returns n keys at which a range can start without reaching the shard's end.
func (w *workload) starts(n int) (keys [][]byte) {
	for range n {
		keys = append(keys, w.oldKey(len(w.first)-2*rangeRecords))
	}
	return keys
}
