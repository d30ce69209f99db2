package httpwire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// SumBytes is the length of a SumOf.
const SumBytes = 16

// Watched asks for at most MaxSpans spans at one epoch. They need no order, and may overlap.
type Watched struct{ Spans []HeldSpan }

// A HeldSpan is some keys, with what the reader holds of them.
type HeldSpan struct {
	proof.Span
	// HeldEnd is one more than the epoch whose records are held, or zero if none are.
	HeldEnd uint64
	// Sum is the SumOf those records, or empty. It spares sending them again when their epoch is gone.
	Sum []byte
}

// Walk implements codec.Walker.
func (w *Watched) Walk(c *codec.C) {
	c.Version(Version)
	walkAtMost(c, &w.Spans, MaxSpans, func(span *HeldSpan, c *codec.C) {
		c.Bytes(&span.Start)
		c.Bytes(&span.End)
		codec.Uint(c, &span.HeldEnd)
		c.Bytes(&span.Sum)
	})
}

// A Survey answers Watched, with a part for each span: a diff against the records that are held, or a segment without values.
type Survey struct {
	Parts
	// Newest is the node's newest epoch, which tells a watcher that it is behind. Nothing proves it.
	Newest uint64
}

// Walk implements codec.Walker.
func (s *Survey) Walk(c *codec.C) {
	s.Parts.Walk(c)
	codec.Uint(c, &s.Newest)
}

// SumOf hashes each record's key, after its length in two bytes, and its value's hash. No proof rests on it.
func SumOf(records []verify.Record) []byte {
	h := sha256.New()
	var entry []byte
	for i := range records {
		r := &records[i]
		entry = append(append(binary.BigEndian.AppendUint16(entry[:0], uint16(len(r.Key))), r.Key...), r.ValueHash[:]...)
		h.Write(entry)
	}
	return h.Sum(nil)[:SumBytes]
}
