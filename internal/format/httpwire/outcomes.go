package httpwire

import (
	"io"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds the bodies that prove what has become of writes.

const (
	// PathOutcomes takes a POST of an Inquiry from anyone, and answers with Proven.
	PathOutcomes = "/v1/outcomes"
	// ProvenStreamProtocol is StreamProtocol with frames of ProvenProgress.
	ProvenStreamProtocol = "shardroot-writes/2"

	// MaxInquired bounds an Inquiry.
	MaxInquired = 4096
	// MaxProvenBytes bounds a Proven, which is a statement of up to 2 MiB and a proof of up to 16.
	MaxProvenBytes = 19 << 20
	// MaxProvenProgressBytes bounds a frame of ProvenProgress.
	MaxProvenProgressBytes = MaxProgressBytes + MaxProvenBytes
)

// An Inquired is a write, or one key of a transaction.
type Inquired struct {
	Key         []byte
	IDEpoch     uint64
	Fingerprint wire.Fingerprint
}

// Walk implements codec.Walker.
func (q *Inquired) Walk(c *codec.C) {
	c.Bytes(&q.Key)
	codec.Uint(c, &q.IDEpoch)
	c.Fixed(q.Fingerprint[:])
}

// An Inquiry asks what has become of some writes.
type Inquiry struct{ Items []Inquired }

// Walk implements codec.Walker.
func (q *Inquiry) Walk(c *codec.C) {
	c.Version(Version)
	walkAtMost(c, &q.Items, MaxInquired, (*Inquired).Walk)
}

// Proven is a signed statement, and a proof of outcomes under it. Both are empty if there is nothing to prove.
// The proof may leave out any write, which is then to be asked for again.
type Proven struct{ Statement, Proof []byte }

// Walk implements codec.Walker.
func (p *Proven) Walk(c *codec.C) {
	c.Bytes(&p.Statement)
	c.Bytes(&p.Proof)
}

// ProvenProgress is a frame of ProvenStreamProtocol. Its Runs are only hints. The
// newest Proof on the stream, in this frame or an earlier one, shows their outcomes.
type ProvenProgress struct {
	Progress
	Proven
}

// Walk implements codec.Walker.
func (p *ProvenProgress) Walk(c *codec.C) {
	p.Progress.Walk(c)
	p.Proven.Walk(c)
}

// ProvenResults is a frame of the reply to Writes, if the query has Proof. It proves its own results.
type ProvenResults struct {
	Results
	Proven
}

// Walk implements codec.Walker.
func (r *ProvenResults) Walk(c *codec.C) {
	r.Results.Walk(c)
	r.Proven.Walk(c)
}

// AppendFrame appends r as a frame.
func (r *ProvenResults) AppendFrame(dst []byte) []byte { return AppendFrame(dst, r) }

// ReadProvenResults is ReadResults for such a reply.
func ReadProvenResults(body io.Reader) (*ProvenResults, error) {
	r := new(ProvenResults)
	return r, ReadFrame(body, maxResultsBytes+MaxProvenBytes, r)
}
