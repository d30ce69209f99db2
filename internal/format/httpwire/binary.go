package httpwire

import (
	"encoding/binary"
	"io"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Head starts every answer to a read.
type Head struct {
	Epoch uint64
	// MapVersion is the node's version of the shard map, which tells a client
	// when to refresh its own. It is 0 when the query names an epoch.
	MapVersion  uint64
	SignedRoot  []byte      // of Epoch; see Query.Have and Query.Signed
	Consistency []tlog.Hash // see Query.Have
}

// Walk implements codec.Walker.
func (h *Head) Walk(c *codec.C) {
	c.Version(Version)
	codec.Uint(c, &h.Epoch)
	codec.Uint(c, &h.MapVersion)
	c.Bytes(&h.SignedRoot)
	codec.Hashes(c, &h.Consistency)
}

// An Answer holds the proof of one key, or of the first segment of a range. A
// segment lies in one shard and is bounded in size. Checking it tells a client
// where it ends; the client asks for the rest from there, at Head.Epoch.
type Answer struct {
	Head
	Proof []byte // includes the values
}

// Walk implements codec.Walker.
func (a *Answer) Walk(c *codec.C) {
	a.Head.Walk(c)
	c.Bytes(&a.Proof)
}

// A Question asks for one key, at the query's epoch unless it names its own.
type Question struct {
	Key   []byte
	Epoch Optional
}

// Walk implements codec.Walker.
func (q *Question) Walk(c *codec.C) {
	c.Bytes(&q.Key)
	if c.Bool(&q.Epoch.Set); q.Epoch.Set {
		codec.Uint(c, &q.Epoch.N)
	}
}

// Questions is a batch of at most MaxBatchKeys reads.
type Questions struct{ Items []Question }

// Walk implements codec.Walker.
func (q *Questions) Walk(c *codec.C) {
	c.Version(Version)
	walkAtMost(c, &q.Items, MaxBatchKeys, (*Question).Walk)
}

// walkAtMost is codec.Each for a list that decoding refuses past most elements.
func walkAtMost[T any](c *codec.C, list *[]T, most int, walk func(*T, *codec.C)) {
	codec.Each(c, list, func(c *codec.C, v *T) {
		if len(*list) > most {
			c.Fail("too many items in one batch")
		}
		walk(v, c)
	})
}

// An Item answers one Question with a proof, or else with a Code. TooLarge
// means that the reply was full; ask again.
type Item struct {
	Code  Code
	Proof []byte
}

// Walk implements codec.Walker.
func (it *Item) Walk(c *codec.C) {
	c.String((*string)(&it.Code))
	c.Bytes(&it.Proof)
}

// Answers holds one Item for each Question, in order. Those that named no
// epoch are all at Head.Epoch.
type Answers struct {
	Head
	Items []Item
}

// Walk implements codec.Walker.
func (a *Answers) Walk(c *codec.C) {
	a.Head.Walk(c)
	walkAtMost(c, &a.Items, MaxBatchKeys, (*Item).Walk)
}

// Consistency proves that one size of the root log extends another.
type Consistency struct{ Proof []tlog.Hash }

// Walk implements codec.Walker.
func (p *Consistency) Walk(c *codec.C) {
	c.Version(Version)
	codec.Hashes(c, &p.Proof)
}

// A Map holds the routes and peers that changed after Query.Since; it may hold
// more. Each replaces the client's entry for the same shard or peer.
type Map struct{ wire.Map }

// Walk implements codec.Walker.
func (m *Map) Walk(c *codec.C) {
	c.Version(Version)
	m.Map.Walk(c)
}

// Strips cut a shard into parts of about as many pages each.
type Strips struct{ Starts [][]byte }

// Walk implements codec.Walker.
func (s *Strips) Walk(c *codec.C) {
	c.Version(Version)
	if codec.Each(c, &s.Starts, (*codec.C).Bytes); len(s.Starts) > wire.MaxStrips {
		c.Fail("there are too many strips")
	}
}

// A ShardCommitment is a shard's deed and data commitment at one epoch.
type ShardCommitment struct {
	Shard  uint32
	Lo, Hi []byte
	Data   bn254.G1Affine
}

// Walk implements codec.Walker.
func (s *ShardCommitment) Walk(c *codec.C) {
	codec.Uint(c, &s.Shard)
	c.Bytes(&s.Lo)
	c.Bytes(&s.Hi)
	c.Point(&s.Data)
}

// Commitments lists every shard of an epoch, in key order.
type Commitments struct {
	Head
	Shards []ShardCommitment
}

// Walk implements codec.Walker.
func (m *Commitments) Walk(c *codec.C) {
	m.Head.Walk(c)
	codec.List(c, &m.Shards)
}

// A Record is a key with its value, or with Query.KeysOnly the value's SHA-256.
type Record struct{ Key, Value []byte }

// Walk implements codec.Walker.
func (r *Record) Walk(c *codec.C) {
	c.Bytes(&r.Key)
	c.Bytes(&r.Value)
}

// A Page is the content of one slot.
type Page struct {
	Slot    uint32
	Lo, Hi  []byte
	Records []Record
}

// Walk implements codec.Walker.
func (p *Page) Walk(c *codec.C) {
	codec.Uint(c, &p.Slot)
	c.Bytes(&p.Lo)
	c.Bytes(&p.Hi)
	codec.List(c, &p.Records)
}

// Pages holds a shard's pages in key order, with their records from
// Query.Start on. Unless Next is empty, ask again with it as the start. Next
// may lie inside the last page, whose other records then open the next reply
// under the same slot and fences.
type Pages struct {
	Head
	Pages []Page
	Next  []byte
}

// Walk implements codec.Walker.
func (p *Pages) Walk(c *codec.C) {
	p.Head.Walk(c)
	codec.List(c, &p.Pages)
	c.Bytes(&p.Next)
}

// A Decided is the result of the write at Index in its batch.
type Decided struct {
	Index uint32
	wire.Result
}

// Walk implements codec.Walker.
func (d *Decided) Walk(c *codec.C) {
	codec.Uint(c, &d.Index)
	d.Result.Walk(c)
}

// Results is one frame of the reply to Writes. Frames come as writes are
// decided, so that a slow shard delays no other, and name each write once. A
// write that no frame names has an unknown outcome. An Error in place of the
// frames means that this attempt applied nothing.
type Results struct {
	Epoch      uint64 // the newest that the node knows
	MapVersion uint64
	Decided    []Decided
}

// Walk implements codec.Walker.
func (r *Results) Walk(c *codec.C) {
	c.Version(Version)
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.MapVersion)
	walkAtMost(c, &r.Decided, MaxBatchWrites, (*Decided).Walk)
}

// AppendFrame appends r as a frame.
func (r *Results) AppendFrame(dst []byte) []byte { return AppendFrame(dst, r) }

// ReadResults reads the next frame of a reply. It returns io.EOF at the end.
// The caller checks each Index against its batch.
func ReadResults(body io.Reader) (*Results, error) {
	r := new(Results)
	return r, ReadFrame(body, maxResultsBytes, r)
}

const maxResultsBytes = 64 + 20*MaxBatchWrites

const idBytes = 8 + len(wire.RequestID{}.Nonce)

// FormatID returns a request id as Query.ID holds it: the epoch in eight
// big-endian bytes, then the nonce.
func FormatID(id wire.RequestID) []byte {
	return append(binary.BigEndian.AppendUint64(nil, id.Epoch), id.Nonce[:]...)
}

// RequestID returns the id in a parsed query, if it has one.
func (q *Query) RequestID() (id wire.RequestID, ok bool) {
	if len(q.ID) != idBytes {
		return id, false
	}
	return wire.RequestID{Epoch: binary.BigEndian.Uint64(q.ID), Nonce: [16]byte(q.ID[8:])}, true
}
