package wire

import (
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

func init() {
	register(60, &RepairRequest{}, &RepairPages{}, &RepairRecords{}, &RepairValues{}, &RepairWhole{}, &RepairChanges{}, &RepairClues{})
}

// A PageInfo is one entry of a shard's page list. The page ends where the next
// one starts. A zero Digest says that the slot is free.
type PageInfo struct {
	Slot   uint32
	Lo     []byte
	Digest fr.Element
}

// Walk implements codec.Walker.
func (p *PageInfo) Walk(c *codec.C) {
	codec.Uint(c, &p.Slot)
	c.Bytes(&p.Lo)
	var digest [fr.Bytes]byte
	if !c.Decoding() {
		digest = p.Digest.Bytes()
	}
	c.Fixed(digest[:])
	if c.Decoding() && p.Digest.SetBytesCanonical(digest[:]) != nil {
		c.Fail("digest out of range")
	}
}

func walkRecord(c *codec.C, r *page.Record) {
	c.Bytes(&r.Key)
	c.Fixed(r.ValueHash[:])
}

// A RepairPart names what a RepairRequest asks for.
type RepairPart uint8

// The parts of a shard, in the order in which a repair needs them.
const (
	PagesPart    RepairPart = iota // answered by RepairPages
	RecordsPart                    // answered by RepairRecords
	ValuesPart                     // answered by RepairValues
	WholePart                      // answered by RepairWhole, in place of the last two
	ChangesPart                    // answered by RepairChanges, in place of the same two
	ContentsPart                   // answered by Contents, for a merge
	// These two are answered like RecordsPart and ValuesPart, from any version of any shard.
	AnyRecordsPart
	AnyValuesPart
	CluesPart // answered by RepairClues, with the Logged ones last
)

// ByContent reports whether a peer needs no particular version to answer.
func (p RepairPart) ByContent() bool {
	return p == AnyRecordsPart || p == AnyValuesPart || p == CluesPart
}

// A RepairRequest asks a peer for a piece of a shard as it was after batch Seq
// (R11). The reply holds as much as fits, starting with the first thing asked.
type RepairRequest struct {
	Shard uint32
	Seq   uint64
	Part  RepairPart
	// Skip is how many pages of the list, or records of Pages[0], to leave out.
	// With WholePart it counts chunks of pages, and with ChangesPart pages.
	Skip    uint32
	Pages   []uint32      // with RecordsPart: indexes into the page list
	Records []page.Record // with ValuesPart and AnyValuesPart
	Since   uint64        // with ChangesPart: the last batch that the asker has
	// Patient says that no reader or writer waits for the reply.
	Patient bool
	// With AnyRecordsPart and CluesPart, these are the one page that is asked for, and where it ends.
	Page PageInfo
	Hi   []byte
}

// Walk implements codec.Walker.
func (r *RepairRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Seq)
	codec.Uint(c, &r.Part)
	codec.Uint(c, &r.Skip)
	codec.Each(c, &r.Pages, codec.Uint[uint32])
	codec.Each(c, &r.Records, walkRecord)
	codec.Uint(c, &r.Since)
	c.Bool(&r.Patient)
	r.Page.Walk(c)
	c.Bytes(&r.Hi)
}

// RepairPages is a piece of a page list, in key order.
type RepairPages struct {
	Pages []PageInfo
	More  bool
}

// Walk implements codec.Walker.
func (r *RepairPages) Walk(c *codec.C) {
	codec.List(c, &r.Pages)
	c.Bool(&r.More)
}

// RepairRecords holds the records of the first few pages that were asked for.
type RepairRecords struct {
	Pages [][]page.Record
	More  bool // the last of Pages has more records
}

// Walk implements codec.Walker.
func (r *RepairRecords) Walk(c *codec.C) {
	codec.Each(c, &r.Pages, func(c *codec.C, p *[]page.Record) { codec.Each(c, p, walkRecord) })
	c.Bool(&r.More)
}

// RepairValues holds the values of the first few records that were asked for.
type RepairValues struct{ Values [][]byte }

// Walk implements codec.Walker.
func (r *RepairValues) Walk(c *codec.C) { codec.Each(c, &r.Values, (*codec.C).Bytes) }

// RepairWhole holds the keys and values of the first few pages of a chunk. It
// stays encoded, so that a node can pass it on at the cost of one copy.
type RepairWhole struct {
	Data []byte
	Loan
}

// A Loan is the memory that a large reply lies in, if that came from spare.Take. It is not sent.
type Loan struct{ room []byte }

// Borrow notes that memory.
func (l *Loan) Borrow(room []byte) { l.room = room }

// Release gives it back. The reply must not be used afterwards.
func (l *Loan) Release() {
	spare.Give(l.room)
	l.room = nil
}

// Walk implements codec.Walker.
func (r *RepairWhole) Walk(c *codec.C) { c.Bytes(&r.Data) }

// RepairChanges holds, for the first few pages that were asked for, the keys that
// were written after a batch, each with its value or its deletion.
type RepairChanges struct{ Data []byte }

// Walk implements codec.Walker.
func (r *RepairChanges) Walk(c *codec.C) { c.Bytes(&r.Data) }
