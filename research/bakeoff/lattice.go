package main

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3"
)

const (
	latticeBytes = 2048 // 1,024 lanes of 16 bits
	keyBytes     = 32
	entryBytes   = keyBytes + 32 // a key, and the hash of its value
)

// A latticeSum is a set's LtHash (Bellare and Micciancio; Lewi and others): the
// sum, lane by lane, of each member's extended BLAKE3 hash. A word has four lanes.
type latticeSum [latticeBytes / 8]uint64

// tops has the top bit of each lane, which is handled apart so that no carry crosses lanes.
const tops = 0x8000_8000_8000_8000

func (s *latticeSum) add(t *latticeSum) {
	for i, y := range t {
		s[i] = (s[i]&^tops + y&^tops) ^ (s[i]^y)&tops
	}
}

func (s *latticeSum) subtract(t *latticeSum) {
	for i, y := range t {
		s[i] = (s[i] | tops - y&^tops) ^ (s[i]^^y)&tops
	}
}

func (s *latticeSum) bytes() []byte {
	out := make([]byte, 0, latticeBytes)
	for _, word := range s {
		out = binary.LittleEndian.AppendUint64(out, word)
	}
	return out
}

// latticeOf returns the hash of the entries that data consists of.
func latticeOf(data []byte) *latticeSum {
	var total, one latticeSum
	var wide [latticeBytes]byte
	h := blake3.New(32, nil)
	for entry := range slices.Chunk(data, entryBytes) {
		h.Reset()
		_, _ = h.Write(entry)
		_, _ = h.XOF().Read(wide[:])
		for i := range one {
			one[i] = binary.LittleEndian.Uint64(wide[8*i:])
		}
		total.add(&one)
	}
	return &total
}

// lattice has no openings. A sum of "all other records" could be chosen to fit
// any claim, so the only sound proof is the whole shard. Keys have 32 bytes.
type lattice struct {
	entries []byte
	offsets map[[keyBytes]byte]int
	sum     latticeSum
}

func newLattice(records []Record) (Scheme, error) {
	l := &lattice{offsets: map[[keyBytes]byte]int{}}
	return l, l.Update(records)
}

func (l *lattice) Update(batch []Record) error {
	var added, removed []byte
	for _, r := range batch {
		entry := slices.Concat(r.Key, digest(r.Value))
		if at, ok := l.offsets[[keyBytes]byte(r.Key)]; ok {
			removed = append(removed, l.entries[at:][:entryBytes]...)
			copy(l.entries[at:], entry)
		} else {
			l.offsets[[keyBytes]byte(r.Key)], l.entries = len(l.entries), append(l.entries, entry...)
		}
		added = append(added, entry...)
	}
	l.sum.add(latticeOf(added))
	l.sum.subtract(latticeOf(removed))
	return nil
}

func (l *lattice) Root() []byte { return l.sum.bytes() }

func (l *lattice) Prove(Record) ([]byte, error) { return bytes.Clone(l.entries), nil }

func (*lattice) Check(root []byte, claim Record, entries []byte) error {
	if len(entries)%entryBytes != 0 || !bytes.Equal(latticeOf(entries).bytes(), root) {
		return errForged
	}
	var got, want []byte
	for entry := range slices.Chunk(entries, entryBytes) {
		if bytes.Equal(entry[:keyBytes], claim.Key) {
			got = entry[keyBytes:]
		}
	}
	if claim.Value != nil {
		want = digest(claim.Value)
	}
	if !bytes.Equal(got, want) {
		return errForged
	}
	return nil
}

// Combine treats the two halves of the records as two shards.
func (l *lattice) Combine() ([]byte, error) {
	half := len(l.offsets) / 2 * entryBytes
	total := latticeOf(l.entries[:half])
	total.add(latticeOf(l.entries[half:]))
	return total.bytes(), nil
}
