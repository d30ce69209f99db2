package sim_test

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// This file is the model. It takes only the order of writes from the cluster: it
// hears each batch on the network, and reads each cut from the sealers' state.
// What the writes do, and what their answers must be, it works out by itself.

type model struct {
	statementModel
	epochs []*sealedEpoch
	// current has the shards of the newest epoch, with the grants made since.
	current []*ledger.Shard
	mapSeen uint64
	// drained counts the nodes that are drained and empty in the newest epoch, and so need not be keepers.
	drained int
	// histories are those of the newest epoch, and versions counts what they have made.
	histories wire.Histories
	versions  int
	// rolledBack counts the dated batches that sealed cuts have undone.
	rolledBack int
	// clocksOutvoted is set once most of the sealers' clocks have been wrong.
	clocksOutvoted bool

	batches    map[wire.Hash]*batch
	signatures map[[2]uint64][64]byte
	deeds      map[string]commitment.Point
	// miscomputes has the nodes in whose memory a bit was flipped.
	miscomputes map[wire.Peer]bool
	// onAid, if set, may change each aid as it leaves, and reports whether it is to be sent.
	onAid func(from, to wire.Peer, aid *wire.Aid) bool
	// onReport, if set, may change each report as it leaves.
	onReport func(from wire.Peer, r *wire.Report)
	// onSend, if set, also sees each message.
	onSend func(from, to wire.Peer, m wire.Message)
}

type sealedEpoch struct {
	header   verify.Header
	shards   []*ledger.Shard
	records  map[string][]byte
	seenAt   time.Time     // the true time at which it was first seen committed
	sealedAt time.Duration // the same, since the start
}

type batch struct {
	wire.Batch
	raw     []byte
	heardAt time.Duration
	// attested is the commitment that each member has attested for it.
	// A sealed commit batch shares those of the batch before it.
	attested map[wire.Peer]commitment.Point
	replay   bool // it repeats a transaction
	forged   bool // it is a merge with false records
}

func (m *model) epoch() uint64 { return uint64(len(m.epochs) - 1) }

func shardOf(shards []*ledger.Shard, key []byte) *ledger.Shard {
	return shards[slices.IndexFunc(shards, func(s *ledger.Shard) bool { return s.Covers(key) })]
}

// shardsOf returns a state's shards in key order.
func shardsOf(s *ledger.State) []*ledger.Shard {
	used := slices.DeleteFunc(slices.Clone(s.Shards), func(s *ledger.Shard) bool { return !s.InRoot() })
	slices.SortFunc(used, func(a, b *ledger.Shard) int { return bytes.Compare(a.Lo, b.Lo) })
	return used
}

// watch starts the model at epoch 0.
func (c *cluster) watch() {
	first, err := ledger.Found(c.setup.Params, &c.genesis)
	c.must(err)
	c.model = model{
		current: shardsOf(&first.State), batches: map[wire.Hash]*batch{}, signatures: map[[2]uint64][64]byte{},
		deeds: map[string]commitment.Point{}, miscomputes: map[wire.Peer]bool{},
	}
	c.epochs = []*sealedEpoch{{first.Header(), c.current, map[string][]byte{}, c.TrueTime(), 0}}
	c.writes, c.twinned, c.checkedRoots = map[wire.Fingerprint]*write{}, map[wire.Peer]bool{}, map[string]bool{}
	c.rotten, c.txns = map[wire.Peer]bool{}, map[wire.Fingerprint]*txn{}
	c.Sent = c.overhear
}

func (c *cluster) overhear(from, to wire.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Replicate:
		for _, b := range m.Batches {
			c.noteBatch(b.Raw)
		}
	case *wire.Aids:
		c.tamper(from, to, m)
	case *wire.Report:
		for i := range m.Attestations {
			c.checkAttestation(from, &m.Attestations[i])
		}
		if c.onReport != nil {
			c.onReport(from, m)
		}
	case *wire.RootSignature:
		if m.Signature == (wire.Signature{}) {
			break // The epoch is from before the sender had its seat.
		}
		signer := [2]uint64{m.Epoch, uint64(m.Signature.Sealer)}
		if old, signed := c.signatures[signer]; signed && old != m.Signature.Bytes {
			c.Failf("R4: %v shows that seat %d signed two roots for epoch %d", from, m.Signature.Sealer, m.Epoch)
		}
		c.signatures[signer] = m.Signature.Bytes
	case *wire.Notice:
		c.checkSignedRoot(m.SignedRoot, m.Epoch)
		c.checkStatement(m)
	}
	if c.onSend != nil {
		c.onSend(from, to, m)
	}
}

func (c *cluster) noteBatch(raw []byte) {
	hash := sha256.Sum256(raw)
	if c.batches[hash] != nil {
		return
	}
	b := &batch{raw: bytes.Clone(raw), heardAt: c.Now(), attested: map[wire.Peer]commitment.Point{}}
	if err := codec.Decode(b.raw, &b.Batch); err != nil {
		c.Failf("a batch does not decode: %v", err)
	}
	c.batches[hash] = b
}

// checkAttestation requires that the batch is on the sender's disk as the
// attestation leaves (R1), and that all members compute the same from it (R10).
func (c *cluster) checkAttestation(from wire.Peer, a *wire.Attestation) {
	b := c.batches[a.Head.Hash]
	if b == nil {
		c.Failf("%v attests batch %d of shard %d, which was never sent", from, a.Head.Seq, a.Shard)
		return
	}
	if b.Commit() != nil {
		c.Failf("T7: %v attests commit batch %d of shard %d", from, a.Head.Seq, a.Shard)
	} else if b.replay {
		c.Failf("T8: %v attests batch %d of shard %d, which repeats a transaction", from, a.Head.Seq, a.Shard)
	} else if b.forged {
		c.Failf("M3: %v attests batch %d of shard %d, which absorbs false records", from, a.Head.Seq, a.Shard)
	}
	if _, again := b.attested[from]; !again && !c.miscomputes[from] && !c.rots(from) && !c.holdsDurably(from, b.raw) {
		c.Failf("R1: %v attests batch %d of shard %d, which is not durable on its disk", from, a.Head.Seq, a.Shard)
	}
	b.attested[from] = a.Data
	for _, other := range slices.Sorted(maps.Keys(b.attested)) {
		if b.attested[other] != a.Data && !c.miscomputes[from] && !c.miscomputes[other] {
			c.Failf("R10: %v and %v attest different commitments for batch %d of shard %d", from, other, a.Head.Seq, a.Shard)
		}
	}
}

// follow takes a sealer's committed state.
func (c *cluster) follow(s *ledger.State) {
	switch {
	case s == nil:
	case s.Epoch > c.epoch()+1:
		c.Failf("R3: epoch %d follows epoch %d", s.Epoch, c.epoch())
	case s.Epoch > c.epoch():
		c.seal(s)
	case s.Root != c.epochs[s.Epoch].header.Root || s.UnixMilli != c.epochs[s.Epoch].header.Time.UnixMilli():
		c.Failf("R4: epoch %d has two roots", s.Epoch)
	case s.Epoch == c.epoch() && s.MapVersion > c.mapSeen:
		c.current, c.mapSeen = shardsOf(s), s.MapVersion
	}
}

// seal adds the next epoch.
func (c *cluster) seal(s *ledger.State) {
	last := c.epochs[c.epoch()]
	e := &sealedEpoch{s.Header(), shardsOf(s), maps.Clone(last.records), c.TrueTime(), c.Now()}
	c.checkDate(last, e)
	c.drained = len(slices.DeleteFunc(slices.Clone(s.Nodes), func(n *ledger.Node) bool {
		return n == nil || n.Standing != ledger.Draining || len(n.Holds) > 0
	}))
	cuts := &sealing{sealedEpoch: e, plain: map[string]bool{}}
	for _, old := range c.current {
		if now := s.Shard(old.Shard); now.Cut != old.Cut {
			c.apply(cuts, c.inEffect(c.chain(old, now), s.Epoch))
		} else if now.Data != old.Data || !bytes.Equal(now.Hi, old.Hi) {
			c.Failf("promise 3: shard %d changed in epoch %d without a cut", old.Shard, s.Epoch)
		}
	}
	c.followMerges(s)
	c.applyTxns(cuts)
	if c.histories = s.Histories; len(c.histories) > 0 {
		c.addVersions(last, e)
	}
	c.checkSum(e)
	c.state(s)
	c.epochs, c.current, c.mapSeen = append(c.epochs, e), e.shards, s.MapVersion
	if c.Story != nil {
		c.Tell("%s", c.describe())
	}
}

// chain returns the batches between two cuts of a shard, which must be of the
// generation in force (R8) and attested by two members (R2).
func (c *cluster) chain(old, now *ledger.Shard) (batches []*batch) {
	if len(now.Commit) > 0 {
		c.noteBatch(now.Commit)
	}
	for at := now.Cut; at != old.Cut; {
		b := c.batches[at.Hash]
		if b == nil || b.Seq != at.Seq || at.Seq <= old.Cut.Seq {
			c.Failf("R2: batch %d of shard %d is sealed, and does not descend from batch %d", now.Cut.Seq, now.Shard, old.Cut.Seq)
			return nil
		}
		if b.Generation < old.Generation {
			c.Failf("R8: shard %d sealed a batch of generation %d in generation %d", now.Shard, b.Generation, old.Generation)
		}
		batches, at = append(batches, b), wire.Position{Seq: at.Seq - 1, Hash: b.Previous}
	}
	last, sealedData, agree := batches[0], now.Data, 0
	if last.Commit() != nil {
		// The readers check what the commit batch comes to.
		last.attested, last.heardAt = batches[1].attested, batches[1].heardAt
		sealedData = last.attested[old.Primary]
	}
	for _, member := range old.Members {
		if data, ok := last.attested[member]; ok && data == sealedData {
			agree++
		}
	}
	if agree < 2 {
		c.Failf("R2: batch %d of shard %d is sealed on the word of %d members", now.Cut.Seq, now.Shard, agree)
	}
	slices.Reverse(batches)
	return batches
}

// apply plays one cut's writes, and notes the answer that each must get.
func (c *cluster) apply(e *sealing, batches []*batch) {
	lastTo := map[string]*write{}
	for k, b := range batches {
		if b.Commit() != nil {
			c.takeParts(e, batches[k-1], b)
		}
		for i := range b.Writes() {
			w := c.writes[b.Writes()[i].Fingerprint()]
			switch {
			case w == nil:
				c.Failf("shard %d sealed a write that nobody made", b.Shard)
				continue
			case w.fate.Epoch != 0:
				c.Failf("R7: %v is applied in epoch %d, and again in epoch %d", w, w.fate.Epoch, e.header.Epoch)
			case w.refusals == w.attempts:
				c.Failf("R6: %v is applied in epoch %d, though every attempt was refused", w, e.header.Epoch)
			}
			key := string(w.Key)
			value, present := e.records[key]
			w.fate, w.sealedBy = wire.Result{Epoch: e.header.Epoch, Outcome: wire.Sealed}, batches[len(batches)-1]
			if w.Condition == wire.IfAbsent && present || w.Condition == wire.IfValueHash && (!present || sha256.Sum256(value) != w.ValueHash) {
				w.fate.Outcome, w.fate.Reason = wire.Refused, wire.ConditionFailed
				continue
			}
			if earlier := lastTo[key]; earlier != nil && b.Date() != 0 {
				c.Failf("H8: %v and %v both write a kept key in epoch %d", earlier, w, e.header.Epoch)
			} else if earlier != nil {
				earlier.fate.Outcome = wire.Superseded
			}
			e.overtake(key)
			if lastTo[key], e.plain[key], e.records[key] = w, true, w.Value; w.Delete {
				delete(e.records, key)
			}
		}
		c.tryParts(e, b)
	}
}

// checkSum requires that the shards tile the keys and add up to the root (promise 2).
func (c *cluster) checkSum(e *sealedEpoch) {
	var sum commitment.Point
	var edge []byte
	for i, s := range e.shards {
		if !bytes.Equal(s.Lo, edge) || (len(s.Hi) == 0) != (i == len(e.shards)-1) {
			c.Failf("promise 2: the shards of epoch %d do not tile the keys", e.header.Epoch)
		}
		edge = s.Hi
		sum.Add(&sum, &s.Data).Add(&sum, new(c.deed(s)))
	}
	if sum.Bytes() != e.header.Root {
		c.Failf("promise 2: the root of epoch %d is not the sum of its shards", e.header.Epoch)
	}
}

func (c *cluster) deed(s *ledger.Shard) commitment.Point {
	name := string(bytes.Join([][]byte{{byte(s.Shard)}, s.Lo, s.Hi}, []byte{'-'}))
	p, ok := c.deeds[name]
	if !ok {
		deed := c.setup.Params.Deed(s.Lo, s.Hi)
		p.ScalarMultiplication(new(c.setup.Params.DeedBase(s.Shard)), deed.BigInt(new(big.Int)))
		c.deeds[name] = p
	}
	return p
}
