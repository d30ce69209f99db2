package verify_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/verify"
)

var update = flag.Bool("update", false, "rewrite testdata/vectors")

const vectorDir = "../testdata/vectors"

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// The layout of these types is described in testdata/vectors/README.md.
type (
	vectorFile struct {
		RegistryKey hexBytes `json:"registry_key"`
		Vectors     []vector `json:"vectors"`
	}
	vector struct {
		Name          string     `json:"name"`
		Kind          string     `json:"kind"`
		RegistryKey   hexBytes   `json:"registry_key,omitempty"`
		Root          hexBytes   `json:"root,omitempty"`
		NewerRoot     hexBytes   `json:"newer_root,omitempty"`
		Shard         uint32     `json:"shard,omitempty"`
		Key           hexBytes   `json:"key,omitempty"`
		Keys          []hexBytes `json:"keys,omitempty"`
		Indexes       [][]int    `json:"indexes,omitempty"`
		Spans         []hexBytes `json:"spans,omitempty"`
		Held          []record   `json:"held,omitempty"`
		Start         hexBytes   `json:"start,omitempty"`
		End           hexBytes   `json:"end,omitempty"`
		Limit         int        `json:"limit,omitempty"`
		KeysOnly      bool       `json:"keys_only,omitempty"`
		Descending    bool       `json:"descending,omitempty"`
		OlderSize     uint64     `json:"older_size,omitempty"`
		OlderHash     hexBytes   `json:"older_hash,omitempty"`
		NewerSize     uint64     `json:"newer_size,omitempty"`
		NewerHash     hexBytes   `json:"newer_hash,omitempty"`
		Witnesses     []string   `json:"witnesses,omitempty"`
		NeedWitnesses int        `json:"need_witnesses,omitempty"`
		Data          hexBytes   `json:"data,omitempty"`
		Proofs        []hexBytes `json:"proofs,omitempty"`
		Epoch         *uint64    `json:"epoch,omitempty"`

		History []verify.KeptPrefix `json:"history,omitempty"`
		Want    *result             `json:"want"`
	}
	result struct {
		Epoch      *uint64   `json:"epoch,omitempty"`
		Root       hexBytes  `json:"root,omitempty"`
		TimeMillis int64     `json:"time_ms,omitempty"`
		Lost       bool      `json:"lost,omitempty"`
		Present    *bool     `json:"present,omitempty"`
		Value      hexBytes  `json:"value,omitempty"`
		Answers    []*result `json:"answers,omitempty"`
		Records    []record  `json:"records,omitempty"`
		Slots      []uint32  `json:"slots,omitempty"`
		Complete   *bool     `json:"complete,omitempty"`
		Next       hexBytes  `json:"next,omitempty"`
		SlotBase   hexBytes  `json:"h,omitempty"`
		DeedBase   hexBytes  `json:"g,omitempty"`
		Digest     hexBytes  `json:"v,omitempty"`
		Deed       hexBytes  `json:"d,omitempty"`
	}
	record struct {
		Key       hexBytes `json:"key"`
		Value     hexBytes `json:"value,omitempty"`
		ValueHash hexBytes `json:"value_hash"`
	}
)

func resultOf(c *verify.Claim) *result {
	r := new(result)
	if s := c.Signed; s != nil {
		r.Epoch, r.Root, r.TimeMillis, r.Lost = &s.Epoch, s.Root[:], s.Time.UnixMilli(), s.Lost
	}
	if a := c.Answer; a != nil {
		r.Present, r.Value = &a.Present, a.Value
	}
	for _, a := range c.Answers {
		r.Answers = append(r.Answers, resultOf(&verify.Claim{Answer: &a}))
	}
	if c.Range != nil {
		r.Complete, r.Next = &c.Range.Complete, c.Range.Next
		for _, rec := range c.Range.Records {
			r.Records = append(r.Records, record{Key: rec.Key, Value: rec.Value, ValueHash: rec.ValueHash[:]})
		}
	}
	return r
}

func (r *result) String() string { return string(must(json.Marshal(r))) }

// run returns what the verifier makes of c.
func (c vector) run(v *verify.Verifier) (*result, error) {
	if c.RegistryKey != nil {
		v = verify.NewVerifier(must(verify.ParseRegistryKey(c.RegistryKey)))
	}
	v = must(v.WithHistory(c.History))
	var proofs [][]byte
	for _, p := range c.Proofs {
		proofs = append(proofs, p)
	}
	q := verify.Question{Start: c.Start, End: c.End, Limit: c.Limit, KeysOnly: c.KeysOnly, Descending: c.Descending}
	claim := new(verify.Claim)
	var err error
	switch c.Kind {
	case "key":
		claim.Answer = new(verify.Answer)
		*claim.Answer, err = v.CheckKey(verify.Root(c.Root), c.Key, proofs[0])
	case "keys":
		keys, parts := c.many()
		claim.Answers, err = v.CheckMany(verify.Root(c.Root), keys, parts)
	case "range":
		claim.Range, err = v.CheckRange(verify.Root(c.Root), q, proofs)
	case "segment":
		claim.Range, err = v.CheckSegment(verify.Root(c.Root), q, proofs[0])
	case "unchanged":
		err = v.CheckUnchanged(c.Shard, verify.Root(c.Root), verify.Root(c.NewerRoot), proofs[0], proofs[1])
	case "changes":
		slots, err := v.CheckChanges(c.Shard, verify.Root(c.Root), verify.Root(c.NewerRoot), proofs[0])
		if err != nil {
			return nil, err
		}
		return &result{Slots: slots}, nil
	case "diff":
		return c.runDiff(v)
	case "signed_root":
		claim.Signed, err = c.runSignedRoot(v.Key())
	case "consistency":
		err = c.runConsistency()
	case "registry_key":
		_, err = verify.ParseRegistryKey(c.Data)
	case "receipt":
		claim, err = c.runReceipt(v)
	case "values":
		return c.runValues(v.Key()), nil
	default:
		panic("unknown kind " + c.Kind)
	}
	if err != nil {
		return nil, err
	}
	return resultOf(claim), nil
}

func (c vector) runSignedRoot(key *verify.RegistryKey) (*verify.SignedRoot, error) {
	s, err := key.CheckSignedRoot(c.Data)
	if err != nil {
		return nil, err
	}
	var witnesses []verify.Witness
	for _, w := range c.Witnesses {
		witnesses = append(witnesses, must(verify.ParseWitness(w)))
	}
	return s, key.CheckWitnesses(s, witnesses, c.NeedWitnesses)
}

func (c vector) runConsistency() error {
	var hashes []tlog.Hash
	for _, h := range c.Proofs {
		hashes = append(hashes, tlog.Hash(h))
	}
	return verify.CheckConsistency(verify.Checkpoint{Size: c.OlderSize, Hash: tlog.Hash(c.OlderHash)},
		verify.Checkpoint{Size: c.NewerSize, Hash: tlog.Hash(c.NewerHash)}, hashes)
}

func (c vector) runReceipt(v *verify.Verifier) (*verify.Claim, error) {
	r, err := verify.ParseReceipt(c.Data)
	if err != nil {
		return nil, err
	}
	if c.Epoch != nil {
		return v.CheckReceiptAtEpoch(*c.Epoch, verify.Root(c.Root), r)
	} else if c.Root != nil {
		return v.CheckReceiptAt(verify.Root(c.Root), r)
	}
	return v.CheckReceipt(r)
}

func (c vector) runValues(key *verify.RegistryKey) *result {
	params := key.Params()
	r := must(proof.ParseKey(c.Proofs[0], params.Shape, c.Key))
	h, g := params.SlotBase(r.Shard, r.Slot), params.DeedBase(r.Shard)
	v, d := r.Digest(params), params.Deed(r.DeedLo, r.DeedHi)
	return &result{SlotBase: new(h.Bytes())[:], DeedBase: new(g.Bytes())[:], Digest: v.Marshal(), Deed: d.Marshal()}
}

// eachVector visits every published vector with a verifier for its file's key.
func eachVector(tb testing.TB, visit func(v *verify.Verifier, c vector)) {
	tb.Helper()
	paths := must(filepath.Glob(vectorDir + "/*.json"))
	if len(paths) == 0 {
		tb.Fatalf("no vectors in %s", vectorDir)
	}
	for _, path := range paths {
		var file vectorFile
		must(0, json.Unmarshal(must(os.ReadFile(path)), &file))
		v := verify.NewVerifier(must(verify.ParseRegistryKey(file.RegistryKey)))
		for _, c := range file.Vectors {
			visit(v, c)
		}
	}
}

// runVectors runs the published vectors whose names start with prefix.
func runVectors(t *testing.T, prefix string) {
	t.Helper()
	ran := 0
	eachVector(t, func(v *verify.Verifier, c vector) {
		if !strings.HasPrefix(c.Name, prefix) {
			return
		}
		ran++
		got, err := c.run(v)
		if got.String() != c.Want.String() {
			t.Errorf("%s: got %v (error %v), want %v", c.Name, got, err, c.Want)
		}
		if err != nil && c.Kind != "registry_key" && !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("%s: error %q does not wrap ErrInvalid", c.Name, err)
		}
	})
	if ran == 0 {
		t.Fatalf("no vector's name starts with %q", prefix)
	}
}

// TestVectorsAreCurrent fails when a format changes, which needs a new version.
func TestVectorsAreCurrent(t *testing.T) {
	small := smallWorld().key.Bytes()
	lone, identities := identityVectors()
	for name, file := range map[string]vectorFile{
		"values":        {small, primitiveVectors()},
		"keys":          {small, keyVectors()},
		"ranges":        {small, rangeVectors()},
		"descending":    {small, descendingVectors()},
		"many":          {small, manyVectors()},
		"changes":       {small, changeVectors()},
		"diffs":         {small, diffVectors()},
		"shards":        {small, shardVectors()},
		"roots":         {small, rootVectors()},
		"registry-keys": {small, registryKeyVectors()},
		"handovers":     {small, handoverVectors()},
		"receipts":      {small, receiptVectors()},
		"versions":      {small, versionVectors()},
		"identity":      {lone.key.Bytes(), identities},
		"full-scale":    {full().key.Bytes(), fullScaleVectors()},
	} {
		path, made := filepath.Join(vectorDir, name+".json"), append(must(json.MarshalIndent(file, "", " ")), '\n')
		if *update {
			must(0, os.WriteFile(path, made, 0o600))
		}
		if !bytes.Equal(must(os.ReadFile(path)), made) {
			t.Errorf("%s is not what the code makes today; if that is meant, run this test with -update", path)
		}
	}
}

func TestVectors(t *testing.T) { runVectors(t, "") }
