package signing_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newChecker(t testing.TB, authority []byte) *signing.Checker {
	c, err := signing.NewChecker(authority, 20<<20)
	must(t, err)
	return c
}

func newSigner(t testing.TB, a *pkitest.Authority, id pki.Identity) *signing.Signer {
	s, err := signing.NewSigner(a.Certificate(), a.KeyPair(t, id).PEM())
	must(t, err)
	return s
}

func signed(s *signing.Signer, n int) []*wire.Write {
	writes := make([]*wire.Write, n)
	for i := range writes {
		w := &wire.Write{ID: wire.RequestID{Epoch: 7}, Key: fmt.Appendf(nil, "acme/%027d", i), Value: make([]byte, 200), Condition: wire.IfValueHash}
		rand.Read(w.ID.Nonce[:])
		w.Hash()
		writes[i] = w
	}
	s.Sign(writes)
	return writes
}

func encode(writes []*wire.Write) []byte {
	var body httpwire.Writes
	for _, w := range writes {
		body.Writes = append(body.Writes, *w)
	}
	return codec.Append(nil, &body)
}

func decode(data []byte) (writes []*wire.Write, err error) {
	var body httpwire.Writes
	err = codec.Decode(data, &body)
	for i := range body.Writes {
		writes = append(writes, &body.Writes[i])
	}
	return writes, err
}

// sent returns writes as a node gets them.
func sent(t testing.TB, writes ...*wire.Write) []*wire.Write {
	got, err := decode(encode(writes))
	must(t, err)
	return got
}

func TestAnyPartOfAGroupIsAccepted(t *testing.T) {
	signer, checker := signingtest.Signer(t, signingtest.Acme), newChecker(t, signingtest.Authority())
	var mixed []*wire.Write
	for _, n := range []int{1, 2, 3, 16, 17, 4096, 4097} {
		writes := signed(signer, n)
		mixed = append(mixed, writes[n-1], writes[n/2])
		for _, part := range [][]*wire.Write{writes[:1], writes, mixed} {
			for i, p := range checker.Check(sent(t, part...)) {
				if p == nil || p.Name != signingtest.Acme {
					t.Fatalf("write %d of %d, from a group of %d: got the publisher %v", i, len(part), n, p)
				}
			}
		}
	}
}

// TestNoChangedBitPasses also shows that a root which the checker knows vouches for nothing else.
func TestNoChangedBitPasses(t *testing.T) {
	checker := newChecker(t, signingtest.Authority())
	writes := signed(signingtest.Signer(t, signingtest.All), 5)
	good := encode(writes[3:4])
	checker.Check(sent(t, writes...))
	for i := range good {
		for _, bit := range []byte{1, 0x80} {
			changed := bytes.Clone(good)
			changed[i] ^= bit
			if got, err := decode(changed); err == nil && got[0].Proof.Group != nil && checker.Check(got)[0] != nil {
				t.Errorf("byte %d of %d can be changed by %#x", i, len(good), bit)
			}
		}
	}
}

// A write whose path meets a good neighbour's must not pass on that one's strength, nor spoil it.
func TestNeighboursAreJudgedEachByItsOwnProof(t *testing.T) {
	const count, depth = 300, 9
	signer, checker := signingtest.Signer(t, signingtest.All), newChecker(t, signingtest.Authority())
	for _, bad := range []int{0, 1, 6, 255, 256, count - 1} {
		for level := -1; level < depth; level++ {
			writes := signed(signer, count)
			if level < 0 {
				writes[bad].Key = []byte("another")
			} else {
				writes[bad].Proof.Path[level*wire.GroupHashBytes] ^= 1
			}
			for i, p := range checker.Check(sent(t, writes...)) {
				if (p == nil) != (i == bad) {
					t.Fatalf("with write %d changed at level %d: write %d got the publisher %v", bad, level, i, p)
				}
			}
		}
	}
}

func TestNeighboursShareMostOfTheirPaths(t *testing.T) {
	writes := signed(signingtest.Signer(t, signingtest.All), 4096)
	ownBytes := len(codec.Append(nil, writes[0]))
	if got := len(encode(writes))/len(writes) - ownBytes; got > 3*wire.GroupHashBytes {
		t.Errorf("a proof takes %d bytes, want about two hashes", got)
	}
}

func TestABadSignatureCostsOnlyItsOwnWrites(t *testing.T) {
	signers := []*signing.Signer{signingtest.Signer(t, signingtest.All), signingtest.Signer(t, signingtest.Acme)}
	var writes []*wire.Write
	for i := range 150 {
		writes = append(writes, signed(signers[i%2], 1)...)
	}
	bad := []int{0, 70, 71}
	for _, i := range bad {
		writes[i].Proof.Group.Signature[40] ^= 1
	}
	for i, p := range newChecker(t, signingtest.Authority()).Check(sent(t, writes...)) {
		if (p == nil) != slices.Contains(bad, i) {
			t.Errorf("write %d: got the publisher %v", i, p)
		}
	}
}

func TestOnlyACertifiedPublisherWithARightIsAccepted(t *testing.T) {
	authority, foreign := pkitest.NewAuthority(t), pkitest.NewAuthority(t)
	deputyPair, err := authority.NewDeputy()
	must(t, err)
	deputy, err := pki.ParseAuthority(deputyPair.PEM())
	must(t, err)
	publisher := pki.Identity{Role: pki.Publisher, Name: "acme"}
	signerFor := func(registry, issuer *pki.Authority) *signing.Signer {
		pair, err := issuer.Issue(publisher, pki.DefaultLifetime)
		must(t, err)
		s, err := signing.NewSigner(registry.Certificate(), pair.PEM())
		must(t, err)
		return s
	}
	creator := newSigner(t, authority, pki.Identity{Role: pki.Publisher, Name: "creator", CreateOnly: true})
	limited := newSigner(t, authority, pki.Identity{Role: pki.Publisher, Name: "limited", Prefixes: [][]byte{[]byte("a/")}})
	key := []byte("k")
	for name, test := range map[string]struct {
		signer *signing.Signer
		write  wire.Write
		want   bool
	}{
		"a publisher":            {signerFor(authority.Authority, authority.Authority), wire.Write{Key: key}, true},
		"another authority's":    {signerFor(authority.Authority, foreign.Authority), wire.Write{Key: key}, false},
		"the sealers' deputy's":  {signerFor(authority.Authority, deputy), wire.Write{Key: key}, false},
		"for another registry":   {signerFor(foreign.Authority, authority.Authority), wire.Write{Key: key}, false},
		"a node":                 {newSigner(t, authority, pki.PeerIdentity(1)), wire.Write{Key: key}, false},
		"an operator":            {newSigner(t, authority, pki.Identity{Role: pki.Operator, Name: "op"}), wire.Write{Key: key}, false},
		"inside its prefix":      {limited, wire.Write{Key: []byte("a/k")}, true},
		"outside its prefix":     {limited, wire.Write{Key: key}, false},
		"create-only, creating":  {creator, wire.Write{Key: key, Condition: wire.IfAbsent}, true},
		"create-only, replacing": {creator, wire.Write{Key: key}, false},
		"create-only, swapping":  {creator, wire.Write{Key: key, Condition: wire.IfValueHash}, false},
		"create-only, deleting":  {creator, wire.Write{Key: key, Condition: wire.IfAbsent, Delete: true}, false},
	} {
		test.signer.Sign([]*wire.Write{&test.write})
		if got := newChecker(t, authority.Certificate()).Check(sent(t, &test.write))[0] != nil; got != test.want {
			t.Errorf("%s: accepted %v, want %v", name, got, test.want)
		}
	}
}

func FuzzCheck(f *testing.F) {
	// Each of the fuzzer's processes runs this, and all must sign the same writes.
	writes := []*wire.Write{{Key: []byte("a"), Value: []byte("v")}, {Key: []byte("b"), Delete: true}, {Key: []byte("c"), Condition: wire.IfValueHash}}
	signer := signingtest.Signer(f, signingtest.All)
	signer.Sign(writes[:2])
	signer.Sign(writes[2:])
	f.Add(encode(writes))
	checker := newChecker(f, signingtest.Authority())
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := decode(data)
		if err != nil || len(got) == 0 || got[0].Proof.Group == nil {
			return
		}
		for i, p := range checker.Check(got) {
			same := func(w *wire.Write) bool { return w.Digest() == got[i].Digest() }
			if p != nil && len(got[i].Proof.Group.Signer.Voucher) > 0 && !slices.ContainsFunc(writes, same) {
				t.Errorf("%+v was never signed", got[i])
			}
		}
	})
}

// BenchmarkCheck is a replica's work for one write. Of each group it gets only some,
// and it checks a few hundred at a time.
func BenchmarkCheck(b *testing.B) {
	const atOnce = 1024
	authority := pkitest.NewAuthority(b)
	var signers []*signing.Signer
	for i := range atOnce {
		signers = append(signers, newSigner(b, authority, pki.Identity{Role: pki.Publisher, Name: fmt.Sprint("p", i)}))
	}
	for _, shape := range []struct {
		name                string
		group, part, atOnce int
	}{
		{"bulk", 4096, 256, atOnce}, {"plain", 1024, 64, atOnce}, {"thin", 256, 8, atOnce},
		{"crowd", 1, 1, atOnce}, {"crowd-by-256", 1, 1, 256}, {"crowd-by-64", 1, 1, 64}, {"crowd-by-8", 1, 1, 8}, {"alone", 1, 1, 1},
	} {
		b.Run(shape.name, func(b *testing.B) {
			checker, next := newChecker(b, authority.Certificate()), 0
			for _, s := range signers {
				checker.Check(signed(s, 1))
			}
			b.ResetTimer()
			for range (b.N + atOnce - 1) / atOnce {
				b.StopTimer()
				var writes []*wire.Write
				for ; len(writes) < atOnce; next++ {
					writes = append(writes, signed(signers[next%len(signers)], shape.group)[:shape.part]...)
				}
				b.StartTimer()
				for some := range slices.Chunk(writes, shape.atOnce) {
					if slices.Contains(checker.Check(some), nil) {
						b.Fatal("a write was refused")
					}
				}
			}
		})
	}
}

// crowdOf returns one write of each of so many publishers, as a peer would send it.
func crowdOf(t testing.TB, authority *pkitest.Authority, count int) (writes []*wire.Write) {
	for i := range count {
		writes = append(writes, signed(newSigner(t, authority, pki.Identity{Role: pki.Publisher, Name: fmt.Sprint("p", i)}), 1)...)
	}
	return writes
}

// BenchmarkPublishers has them take turns, which is the worst order for a cache.
func BenchmarkPublishers(b *testing.B) {
	authority := pkitest.NewAuthority(b)
	all := crowdOf(b, authority, 100_000)
	for _, shape := range []struct{ publishers, mebibytes int }{{1000, 180}, {100_000, 180}, {100_000, 30}, {100_000, 4}} {
		b.Run(fmt.Sprint(shape.publishers, "-in-", shape.mebibytes, "MiB"), func(b *testing.B) {
			checker, err := signing.NewChecker(authority.Certificate(), int64(shape.mebibytes)<<20)
			must(b, err)
			writes, next := all[:shape.publishers], 0
			checker.Check(writes)
			const atOnce = 250
			for b.Loop() {
				if slices.Contains(checker.Check(writes[next:next+atOnce]), nil) {
					b.Fatal("a write was refused")
				}
				next = (next + atOnce) % len(writes)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*atOnce), "ns/write")
		})
	}
}

func TestAPublisherThatIsOnlyKnownAsCertifiedIsJudgedAsBefore(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	writes := crowdOf(t, authority, 40)
	checker, err := signing.NewChecker(authority.Certificate(), 32<<10) // It keeps under 20 whole.
	must(t, err)
	first := checker.Check(writes)
	for i, again := range checker.Check(writes) {
		if again == nil || again.Name != first[i].Name || again.Fingerprints != first[i].Fingerprints || again.Expires != first[i].Expires || !again.Signs() {
			t.Fatalf("publisher %d was %+v, and is now %+v", i, first[i], again)
		}
	}
	for i := 1; i < len(first); i++ {
		// A copy of the checker's own signer, with another's certified key.
		forged := *first[i].Signer()
		if forged.Key = first[i-1].Signer().Key; checker.Publisher(&forged) != nil {
			t.Fatalf("publisher %d passes with another's key", i)
		}
	}
	if newChecker(t, signingtest.Authority()).Publisher(first[0].Signer()) != nil {
		t.Error("another registry's checker takes this one's word")
	}
}

func BenchmarkSign(b *testing.B) {
	signer := signingtest.Signer(b, signingtest.All)
	for _, n := range []int{1, 1024} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			writes := signed(signer, n)
			for b.Loop() {
				signer.Sign(writes)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/write")
		})
	}
}

// Each of these leaves the signature well formed, so only the batch's sum can tell.
func TestABatchHidesNoBadSignature(t *testing.T) {
	signers := []*signing.Signer{signingtest.Signer(t, signingtest.All), signingtest.Signer(t, signingtest.Acme)}
	checker := newChecker(t, signingtest.Authority())
	for _, n := range []int{2, 3, 8, 9, 64} {
		for bad := range n {
			var writes []*wire.Write
			for i := range n {
				writes = append(writes, signed(signers[i%2], 1)...)
			}
			// Two swapped scalars cancel out in a sum without weights.
			a, b := &writes[bad].Proof.Group.Signature, &writes[(bad+1)%n].Proof.Group.Signature
			sa, sb := [32]byte(a[32:]), [32]byte(b[32:])
			copy(a[32:], sb[:])
			if bad%2 == 0 {
				copy(b[32:], sa[:])
			}
			if checker.Check(writes)[bad] != nil {
				t.Errorf("signature %d of %d passed", bad, n)
			}
		}
	}
}

// The batches of one message share groups, and a node checks them on several cores.
func TestChecksMayShareAGroup(t *testing.T) {
	checker, writes := newChecker(t, signingtest.Authority()), sent(t, signed(signingtest.Signer(t, signingtest.All), 64)...)
	before := *writes[0].Proof.Group
	var checks sync.WaitGroup
	for share := range slices.Chunk(writes, 16) {
		checks.Go(func() {
			if slices.Contains(checker.Check(share), nil) {
				t.Error("a write was refused")
			}
		})
	}
	if checks.Wait(); *writes[0].Proof.Group != before {
		t.Error("a check changed the group")
	}
}
