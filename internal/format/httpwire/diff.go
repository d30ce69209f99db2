package httpwire

import (
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// MaxSpans is the most spans that one diff may be asked for.
const MaxSpans = proof.MaxSegmentPages

// Spans asks for a diff of these keys, in ascending order, against epoch Query.Since.
type Spans struct{ Spans []proof.Span }

// Walk implements codec.Walker.
func (s *Spans) Walk(c *codec.C) {
	c.Version(Version)
	walkAtMost(c, &s.Spans, MaxSpans, func(span *proof.Span, c *codec.C) {
		c.Bytes(&span.Start)
		c.Bytes(&span.End)
	})
}
