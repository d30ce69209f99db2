package signing_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
)

var update = flag.Bool("update", false, "rewrite "+vectorsPath)

const vectorsPath = "../../../testdata/vectors/writes/signed.json"

type hex = httpwire.Hex

// vectors is the file that docs/signed-writes.md describes.
type vectors struct {
	Authority string          `json:"authority"`
	KeyPair   string          `json:"key_pair"`
	Registry  hex             `json:"registry"`
	WriteKey  hex             `json:"write_key"`
	Voucher   hex             `json:"voucher"`
	Groups    []groupVector   `json:"groups"`
	Requests  []requestVector `json:"requests"`
}

type groupVector struct {
	Salt      hex           `json:"salt"`
	Writes    []writeVector `json:"writes"`
	Signature hex           `json:"signature"`
	Request   hex           `json:"request"`
	Batch     hex           `json:"batch"`
	ChainHash hex           `json:"chain_hash"`
}

type writeVector struct {
	Epoch     uint64 `json:"epoch"`
	Nonce     hex    `json:"nonce"`
	Delete    bool   `json:"delete"`
	Condition uint8  `json:"condition"`
	ValueHash hex    `json:"if_value_hash,omitempty"`
	Key       hex    `json:"key"`
	Value     hex    `json:"value"`
	Digest    hex    `json:"digest"`
	Path      hex    `json:"path"`
}

type requestVector struct {
	Name     string `json:"name"`
	Request  hex    `json:"request"`
	Accepted bool   `json:"accepted"`
}

func sampleWrites(n int) []*wire.Write {
	writes := make([]*wire.Write, n)
	for i := range writes {
		w := &wire.Write{ID: wire.RequestID{Epoch: 300, Nonce: [16]byte{byte(n), 15: byte(i)}}, Key: fmt.Append(nil, "acme/", i), Condition: wire.Condition(i % 3)}
		if w.Delete = i == 3; !w.Delete {
			w.Value = bytes.Repeat([]byte("v"), (i+1)%5)
		}
		if w.Condition == wire.IfValueHash {
			w.ValueHash = sha256.Sum256([]byte("old"))
		}
		writes[i] = w
	}
	return writes
}

func vectorOf(w *wire.Write) writeVector {
	vector := writeVector{w.ID.Epoch, w.ID.Nonce[:], w.Delete, uint8(w.Condition), nil, w.Key, w.Value, new(w.Digest())[:], w.Proof.Path}
	if w.Condition == wire.IfValueHash {
		vector.ValueHash = w.ValueHash[:]
	}
	return vector
}

var sampleSalt = [16]byte([]byte("0123456789abcdef"))

func makeVectors(t *testing.T) *vectors {
	signer := signingtest.Signer(t, signingtest.Acme)
	authority, err := pki.ParseCertificate(signingtest.Authority())
	must(t, err)
	registry := pki.Fingerprint(authority)
	v := &vectors{Authority: string(signingtest.Authority()), KeyPair: string(signingtest.KeyPair(signingtest.Acme)), Registry: registry[:]}
	for _, n := range []int{1, 2, 5} {
		writes := sampleWrites(n)
		signer.SignGroup(writes, sampleSalt)
		g := writes[0].Proof.Group
		v.WriteKey, v.Voucher = g.Signer.Key[:], g.Signer.Voucher
		group := groupVector{Salt: g.Salt[:], Signature: g.Signature[:], Request: encode(writes)}
		batch := new(wire.Requests)
		for _, w := range writes {
			group.Writes, batch.Writes = append(group.Writes, vectorOf(w)), append(batch.Writes, *w)
		}
		group.Batch = codec.Append(nil, &wire.Batch{Shard: 3, Generation: 2, Seq: 1, Judged: 301, Action: batch})
		group.ChainHash = new(sha256.Sum256(group.Batch))[:]
		v.Groups = append(v.Groups, group)
	}
	for _, test := range []struct {
		name     string
		change   func(*wire.Write)
		accepted bool
	}{
		{"one write of five", func(*wire.Write) {}, true},
		{"a signature that holds only with the cofactor", func(w *wire.Write) { signWithTorsion(t, w, registry) }, true},
		{"another value", func(w *wire.Write) { w.Value = []byte("w") }, false},
		{"another key", func(w *wire.Write) { w.Key = []byte("acme/9") }, false},
		{"a delete", func(w *wire.Write) { w.Delete, w.Value = true, nil }, false},
		{"no condition", func(w *wire.Write) { w.Condition = wire.Always }, false},
		{"a later epoch", func(w *wire.Write) { w.ID.Epoch++ }, false},
		{"another index", func(w *wire.Write) { w.Proof.Index-- }, false},
		{"a short path", func(w *wire.Write) { w.Proof.Path = w.Proof.Path[wire.GroupHashBytes:] }, false},
		{"another write key", func(w *wire.Write) {
			theirs := signed(signingtest.Signer(t, signingtest.All), 1)[0].Proof.Group.Signer
			signingtest.Signer(t, signingtest.All).SignGroup([]*wire.Write{w}, sampleSalt)
			w.Proof.Group.Signer = &wire.Signer{Certificate: signed(signer, 1)[0].Proof.Group.Signer.Certificate, Key: theirs.Key, Voucher: theirs.Voucher}
		}, false},
		{"a key outside the prefix", func(w *wire.Write) {
			w.Key = []byte("other")
			signer.SignGroup([]*wire.Write{w}, sampleSalt)
		}, false},
	} {
		writes := sampleWrites(5)
		signer.SignGroup(writes, sampleSalt)
		test.change(writes[1])
		v.Requests = append(v.Requests, requestVector{test.name, encode(writes[1:2]), test.accepted})
	}
	return v
}

// signWithTorsion signs w alone, with a point of order 2 added to R. It follows the
// specification, and shares no code with the package.
func signWithTorsion(t *testing.T, w *wire.Write, registry wire.Hash) {
	key, err := pki.ParseKey(signingtest.KeyPair(signingtest.Acme))
	must(t, err)
	seed, err := key.Derive("shardroot write key 1\n", 32)
	must(t, err)
	secret, err := edwards25519.NewScalar().SetBytesWithClamping(new(sha512.Sum512(seed))[:32])
	must(t, err)
	torsion, err := new(edwards25519.Point).SetBytes(slices.Concat([]byte{0xec}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	must(t, err)
	hashToScalar := func(parts ...[]byte) *edwards25519.Scalar {
		s, err := edwards25519.NewScalar().SetUniformBytes(new(sha512.Sum512(slices.Concat(parts...)))[:])
		must(t, err)
		return s
	}
	g := &wire.Group{Signer: w.Proof.Group.Signer, Salt: sampleSalt}
	root := sha256.Sum256(slices.Concat(g.Salt[:], []byte{0, 1}, new(w.Digest())[:]))
	message := slices.Concat([]byte("shardroot writes 1\n"), registry[:], g.Salt[:], []byte{0}, root[:16])
	nonce := hashToScalar(seed, message)
	r := torsion.Add(torsion, new(edwards25519.Point).ScalarBaseMult(nonce)).Bytes()
	s := edwards25519.NewScalar().MultiplyAdd(hashToScalar(r, g.Signer.Key[:], message), secret, nonce)
	g.Signature = [64]byte(append(r, s.Bytes()...))
	w.Proof = wire.WriteProof{Group: g}
}

func TestVectors(t *testing.T) {
	v := makeVectors(t)
	made, err := json.MarshalIndent(v, "", " ")
	must(t, err)
	if made = append(made, '\n'); *update {
		must(t, os.WriteFile(vectorsPath, made, 0o644))
	}
	if kept, err := os.ReadFile(vectorsPath); err != nil || !bytes.Equal(kept, made) {
		t.Errorf("%s is not what the code makes today (%v); if that is meant, run this test with -update", vectorsPath, err)
	}
	// A verdict must not depend on what else a node checks at the same time.
	company := signed(signingtest.Signer(t, signingtest.All), 1)
	for _, r := range v.Requests {
		for _, others := range [][]*wire.Write{nil, company} {
			writes, err := decode(r.Request)
			must(t, err)
			if got := newChecker(t, signingtest.Authority()).Check(append(writes, others...))[0] != nil; got != r.Accepted {
				t.Errorf("%s, with %d other writes: accepted %v, want %v", r.Name, len(others), got, r.Accepted)
			}
		}
	}
}
