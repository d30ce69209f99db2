package audit

import (
	"crypto/sha256"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

var params = scheme.Params{ID: [32]byte{1}, Shape: scheme.Shape{Top: []int{4}, Lower: []int{8}}}

func addMultiple(sum *scheme.Point, base scheme.Point, k scheme.Scalar) {
	sum.Add(sum, base.ScalarMultiplication(&base, k.BigInt(new(big.Int))))
}

func shard(number uint32, lo, hi string) verify.Shard {
	return verify.Shard{Number: number, Lo: []byte(lo), Hi: []byte(hi)}
}

func pageOf(slot uint32, lo, hi string, keys ...string) client.Page {
	p := client.Page{Slot: slot, Lo: []byte(lo), Hi: []byte(hi)}
	for _, key := range keys {
		p.Records = append(p.Records, client.PageRecord{Key: []byte(key), Value: []byte(strings.ToUpper(key))})
	}
	return p
}

// commit commits to pages with plain library calls, however wrong they are.
func commit(number uint32, pages []client.Page) [64]byte {
	var data scheme.Point
	for _, p := range pages {
		hashed := page.Page{Lo: p.Lo, Hi: p.Hi}
		for _, r := range p.Records {
			hashed.Records = append(hashed.Records, page.Record{Key: r.Key, ValueHash: sha256.Sum256(r.Value)})
		}
		addMultiple(&data, params.SlotBase(number, p.Slot), page.Digest(params, number, p.Slot, &hashed))
	}
	return data.RawBytes()
}

func recount(served []client.Page, data [64]byte) error {
	r := NewRecount(params, shard(2, "b", "y"), false)
	for i := range served {
		if err := r.Add(&served[i]); err != nil {
			return err
		}
		r.detach()
	}
	return r.Check(data)
}

func TestRecount(t *testing.T) {
	first, last := pageOf(5, "b", "m", "b", "c", "d"), pageOf(0, "m", "y")
	data := commit(2, []client.Page{first, last})
	if err := recount([]client.Page{pageOf(5, "b", "m", "b"), pageOf(5, "b", "m", "c", "d"), last}, data); err != nil {
		t.Errorf("a page in two pieces: %v", err)
	}
	changed := pageOf(5, "b", "m", "b", "c", "d")
	changed.Records[1].Value = []byte("other")
	for name, served := range map[string][]client.Page{
		"nothing":           {},
		"a changed value":   {changed, last},
		"a dropped record":  {pageOf(5, "b", "m", "b", "d"), last},
		"a repeated record": {first, first, last},
		"keys out of order": {pageOf(5, "b", "m", "c", "b"), last},
		"another slot":      {first, pageOf(1, "m", "y")},
		"no such slot":      {first, pageOf(8, "m", "y")},
	} {
		if recount(served, data) == nil {
			t.Errorf("%s passed", name)
		}
	}
	// Here the shard has really committed to the pages, so only their tiling is wrong.
	for name, pages := range map[string][]client.Page{
		"a gap":                {first, pageOf(0, "n", "y")},
		"an overlap":           {first, pageOf(0, "k", "y")},
		"a late start":         {pageOf(5, "c", "y")},
		"an early end":         {first},
		"past the deed":        {first, pageOf(0, "m", "")},
		"a page after the end": {first, last, pageOf(1, "y", "z")},
		"a stray key":          {first, pageOf(0, "m", "y", "z")},
		"one slot twice":       {first, pageOf(5, "m", "y")},
	} {
		if recount(pages, commit(2, pages)) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func commitments(shards ...verify.Shard) (all []client.Commitment, root verify.Root) {
	var sum scheme.Point
	for _, s := range shards {
		c := client.Commitment{Shard: s, Data: commit(s.Number, []client.Page{{Lo: s.Lo, Hi: s.Hi}})}
		var data scheme.Point
		_, _ = data.SetBytes(c.Data[:])
		addMultiple(sum.Add(&sum, &data), params.DeedBase(s.Number), params.Deed(s.Lo, s.Hi))
		all = append(all, c)
	}
	return all, sum.Bytes()
}

func TestCheckCommitments(t *testing.T) {
	good, root := commitments(shard(0, "", "g"), shard(3, "g", "p"), shard(1, "p", ""))
	if err := CheckCommitments(params, root, good); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func([]client.Commitment){
		"other data":    func(c []client.Commitment) { c[0].Data = c[1].Data },
		"no point":      func(c []client.Commitment) { c[0].Data[63]++ },
		"a moved fence": func(c []client.Commitment) { c[0].Hi, c[1].Lo = []byte("h"), []byte("h") },
		"no such shard": func(c []client.Commitment) { c[2].Number = 4 },
	} {
		changed := slices.Clone(good)
		if change(changed); CheckCommitments(params, root, changed) == nil {
			t.Errorf("%s passed", name)
		}
	}
	// These add up to their root.
	for name, shards := range map[string][]verify.Shard{
		"none":             {},
		"a gap":            {shard(0, "", "g"), shard(1, "h", "")},
		"all keys twice":   {shard(0, "", ""), shard(1, "", "")},
		"an early end":     {shard(0, "", "g")},
		"one number twice": {shard(0, "", "g"), shard(0, "g", "")},
	} {
		if all, root := commitments(shards...); CheckCommitments(params, root, all) == nil {
			t.Errorf("%s passed", name)
		}
	}
}
