package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(175, &Appeal{}, &Receipts{}) }

// MaxAppealed is how many writes and parts a backup holds at most.
const MaxAppealed = 1024

// MaxAppealBytes bounds the sizes of one transaction's parts together. Each lists all the keys, so that is about 19 MiB.
const MaxAppealBytes = MaxTxnKeys*(writeOverheadBytes+MaxTxnKeys*(MaxKeyBytes+opOverheadBytes)) + MaxTxnBytes

// An Appeal is a signed write or part that its publisher has brought to a backup, which passes
// it to the primary once an epoch. The primary must order it, however busy it is (R21).
type Appeal struct {
	Part Txn // a write is as AsPart returns it
	// If this copy has to be offered, it may go only into a batch that is judged before LastEpoch (R22).
	LastEpoch uint64
}

// Walk implements codec.Walker.
func (m *Appeal) Walk(c *codec.C) {
	m.Part.Walk(c)
	c.Bool(&m.Part.ofWrite)
	new(ProofCodec).Walk(c, &m.Part.Proof)
	codec.Uint(c, &m.LastEpoch)
}

// AsPart returns a hashed write in the form in which it is appealed: a transaction of one
// operation, which has the write's Digest and Proof. No batch takes it so.
func (w *Write) AsPart() *Txn {
	op := Op{Kind: w.Kind(), Condition: w.Condition, ValueHash: w.ValueHash, Key: w.Key, Value: w.Value}
	return &Txn{ID: w.ID, Ops: []Op{op}, ofWrite: true, hashed: true, digest: w.Digest(), Proof: w.Proof}
}

// AsWrite reverses AsPart, and returns nil for the part of a transaction.
func (t *Txn) AsWrite() *Write {
	if !t.ofWrite {
		return nil
	}
	w := t.Ops[0].Write(t.ID)
	w.Proof = t.Proof
	return &w
}

// A Miss is a backup's word that its primary had an appealed part in good time for Epoch, which did not take it.
// Only the leading sealer knows whether that was this shard's fault (R22).
type Miss struct {
	Shard             uint32
	Generation, Epoch uint64
	Part              Fingerprint
	// Behind, unless zero, is a part that the primary put first, and that writes one of its keys.
	Behind Fingerprint
}

// Walk implements codec.Walker.
func (m *Miss) Walk(c *codec.C) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Generation)
	codec.Uint(c, &m.Epoch)
	c.Fixed(m.Part[:])
	c.Fixed(m.Behind[:])
}

// A Watch asks the leading sealer how the seal of Epoch found some shards, whose primaries a backup is watching (R21).
type Watch struct {
	Home   Peer // the sealer that is to pass the Receipts on
	Epoch  uint64
	Shards []uint32
}

// Walk implements codec.Walker.
func (w *Watch) Walk(c *codec.C) {
	codec.Uint(c, &w.Home)
	codec.Uint(c, &w.Epoch)
	codec.Each(c, &w.Shards, codec.Uint[uint32])
}

// Receipts answer a Watch. They leave out a shard whose primary had an excuse for missing the seal.
type Receipts struct {
	Node   Peer
	Epoch  uint64
	Shards []Receipt
}

// Walk implements codec.Walker.
func (r *Receipts) Walk(c *codec.C) {
	codec.Uint(c, &r.Node)
	codec.Uint(c, &r.Epoch)
	codec.List(c, &r.Shards)
}

// Addressee implements ForNode.
func (r *Receipts) Addressee() Peer { return r.Node }

// A Receipt is what one seal had of a shard's offers, and why whole transactions are left waiting there.
type Receipt struct {
	Shard uint32
	// Seq is the batch whose offers the seal had, or zero.
	Seq uint64
	// Full says that transactions wait because the primary's node claims to have no room for them.
	// Work is how much the seal had from that node, in all its shards and by two members' word.
	Full bool
	Work uint32
	// Queued has the senders whose transactions wait for room at another node.
	Queued []uint64
}

// Walk implements codec.Walker.
func (r *Receipt) Walk(c *codec.C) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Seq)
	c.Bool(&r.Full)
	codec.Uint(c, &r.Work)
	codec.Each(c, &r.Queued, codec.Uint[uint64])
}
