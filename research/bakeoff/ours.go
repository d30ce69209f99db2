package main

import (
	"crypto/ed25519"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/verify"
)

const termsBudgetBytes = 64 << 20

// ours is the product's own prover, top levels and verifier. An update does the
// work of one primary, its self-check included, and the sealers' additions.
type ours struct {
	*pages
	verifier *verify.Verifier
	slice    *commitment.Slice
	prover   *commitment.Prover
	siblings []uint32

	seq        uint64
	values     commitment.Vector
	data       scheme.Point
	top        *commitment.Top
	topOpening commitment.Opening
}

func newOurs(shape scheme.Shape, records []Record) (*ours, error) {
	params, shard := scheme.Params{Shape: shape}, uint32(shape.Shards()*2/5)
	secrets, err := setup.NewSecrets(shape)
	if err != nil {
		return nil, err
	}
	vk := secrets.VerifyingKey()
	key, err := verify.NewRegistryKey(params, vk, []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)})
	if err != nil {
		return nil, err
	}
	o := &ours{pages: newPages(params, shard, records), verifier: verify.NewVerifier(key)}
	keys := secrets.ShardKeys(params, shard)
	o.slice = commitment.NewSlice(commitment.NewChecker(params, vk), shard, func(chunk int, part commitment.Part) ([]scheme.Point, error) {
		points, n := keys.Bases, commitment.ChunkSlots
		if part == commitment.Keys {
			points, n = keys.Keys, n*(1+shape.Levels())
		}
		return points[chunk*n:][:n], nil
	})
	o.prover = commitment.NewProver(o.slice, commitment.NewBudget(termsBudgetBytes))
	o.fillSiblings(secrets, keys.Deed)
	return o, o.commit(o.digests())
}

// fillSiblings puts a shard with one empty page under every sibling of the top
// levels. The secrets stand in for those shards' parts of the opening key.
func (o *ours) fillSiblings(secrets setup.Secrets, ownDeed []scheme.Point) {
	columns := 1 + len(o.params.Top)
	deedKeys := make([]scheme.Point, o.params.Shards()*columns)
	copy(deedKeys[int(o.shard)*columns:], ownDeed)
	var changes []commitment.TopChange
	width := uint32(o.params.Shards())
	for _, radix := range o.params.Top {
		base := o.shard / width * width
		width /= uint32(radix)
		for t := range uint32(radix) {
			s := base + t*width
			if s/width == o.shard/width {
				continue
			}
			lo, hi := []byte{byte(s >> 8), byte(s)}, []byte{byte(s >> 8), byte(s), 0}
			g := o.params.DeedBase(s)
			data := scale(o.params.SlotBase(s, 0), page.Digest(o.params, s, 0, &page.Page{Lo: lo, Hi: hi}))
			deed, terms := []scheme.Point{g}, []scheme.Point{scale(data, secrets[1])}
			for i, digit := range o.params.TopDigits(s) {
				var k scheme.Scalar // a_i - s_i * b
				k.Sub(&secrets[2+i], k.Mul(k.SetInt64(int64(digit)), &secrets[0]))
				deed, terms = append(deed, scale(g, k)), append(terms, scale(data, k))
			}
			copy(deedKeys[int(s)*columns:], deed)
			o.siblings = append(o.siblings, s)
			changes = append(changes, commitment.TopChange{Shard: s, Lo: lo, Hi: hi, Report: commitment.Report{Data: data, Terms: terms}})
		}
	}
	o.top = commitment.NewTop(o.params, deedKeys).Update(changes)
}

func (o *ours) Update(batch []Record) error { return o.commit(o.put(batch)) }

func (o *ours) commit(changes []commitment.Change) error {
	o.seq, o.values = o.seq+1, o.values.With(changes)
	reports, err := commitment.Prepare([]commitment.Job{{Prover: o.prover, Seq: o.seq, Values: o.values}})
	if err != nil {
		return err
	}
	o.prover.Sealed(o.seq)
	o.prover.Forget(o.seq)
	o.data = reports[0].Data
	o.top = o.top.Update([]commitment.TopChange{{Shard: o.shard, Lo: shardLo, Hi: shardHi, Report: reports[0]}})
	o.topOpening = o.top.Open([]uint32{o.shard})[0]
	return nil
}

func (o *ours) Root() []byte { return compress(o.top.Root()) }

func (o *ours) opened(slot uint32) (proof.Opened, error) {
	lower, err := o.prover.Open(o.seq, o.values, o.data, slot)
	if err != nil {
		return proof.Opened{}, err
	}
	return proof.Opened{
		Shard: o.shard, Slot: slot, DeedLo: shardLo, DeedHi: shardHi,
		Page: &o.list[slot], Tree: o.tree(slot), Opening: commitment.Join(o.topOpening, lower),
	}, nil
}

func (o *ours) Prove(claim Record) ([]byte, error) {
	opened, err := o.opened(o.find(claim.Key))
	if err != nil {
		return nil, err
	}
	return proof.AppendKey(nil, &opened, claim.Key, claim.Value), nil
}

func (o *ours) Check(root []byte, claim Record, p []byte) error {
	if claim.Value == nil {
		return o.verifier.CheckAbsence(verify.Root(root), claim.Key, p)
	}
	return o.verifier.CheckRecord(verify.Root(root), claim.Key, claim.Value, p)
}

// ProveRange needs n records between start and the end of the shard.
func (o *ours) ProveRange(start []byte, n int, values map[string][]byte) ([]byte, error) {
	var run []proof.Opened
	slot := o.find(start)
	for have := -o.list[slot].Find(start) - 1; have < n; slot++ {
		opened, err := o.opened(slot)
		if err != nil {
			return nil, err
		}
		run, have = append(run, opened), have+len(opened.Page.Records)
	}
	return proof.AppendRange(nil, run, proof.Question{Start: start, Limit: n}, func(r page.Record) ([]byte, error) {
		return values[string(r.Key)], nil
	})
}

func (o *ours) CheckRange(root, start []byte, n int, p []byte) (records []Record, err error) {
	answer, err := o.verifier.CheckRange(verify.Root(root), verify.Question{Start: start, Limit: n}, [][]byte{p})
	if err != nil {
		return nil, err
	}
	for _, r := range answer.Records {
		records = append(records, Record{r.Key, r.Value})
	}
	return records, nil
}

func (o *ours) Combine() ([]byte, error) {
	data, err := commitment.MoveData([]commitment.Move{{Slice: o.slice, To: commitment.Vector{}.With(o.digests())}})
	if err != nil {
		return nil, err
	}
	root := sum(curve.Sum{Start: data[0], Points: []scheme.Point{o.params.DeedBase(o.shard)}, Scalars: []scheme.Scalar{o.params.Deed(shardLo, shardHi)}})
	for _, s := range o.siblings {
		c := o.top.Commitment(s)
		root.Add(&root, &c)
	}
	return compress(root), nil
}

func (o *ours) SetupPoints() (shard, registry int) {
	shard = o.params.Slots()*(2+o.params.Levels()) + 1 + len(o.params.Top)
	return shard, shard * o.params.Shards()
}
