package rootlog_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math/big"
	"strings"
	"testing"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func private(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
}

func public(n byte) ed25519.PublicKey { return ed25519.PublicKey(private(n)[ed25519.SeedSize:]) }

type registry struct {
	key *verify.RegistryKey
	log rootlogtest.Memory
}

func newRegistry() *registry {
	var points [4]scheme.G2
	for i := range points {
		points[i].ScalarMultiplicationBase(big.NewInt(int64(i + 2)))
	}
	params := scheme.Params{ID: [32]byte{9}, Shape: scheme.Shape{Top: []int{2}, Lower: []int{2}}}
	return &registry{key: must(verify.NewRegistryKey(params, scheme.VerifyingKey{B: points[0], A: points[1:]}, []ed25519.PublicKey{public(1), public(2), public(3)}))}
}

func (r *registry) seal(epoch uint64) *verify.SignedRoot {
	h := verify.Header{Epoch: epoch, Root: verify.Root{byte(epoch)}, Time: time.UnixMilli(int64(epoch))}
	must(0, r.log.Add(h))
	c := must(rootlog.Head(epoch+1, r.log))
	signatures := []verify.Signature{must(rootlog.Sign(r.key, private(3), c)), must(rootlog.Sign(r.key, private(1), c))}
	return must(r.key.CheckSignedRoot(must(rootlog.Assemble(r.key, h, c, signatures, r.log)).Bytes()))
}

func TestOnlyAMajorityOfSealersSigns(t *testing.T) {
	r := newRegistry()
	s := r.seal(0)
	if _, err := rootlog.Sign(r.key, private(4), s.Checkpoint); !errors.Is(err, rootlog.ErrNotSealer) {
		t.Errorf("an outsider signs with error %v, want ErrNotSealer", err)
	}
	one := s.Signatures[0]
	if _, err := rootlog.Assemble(r.key, s.Header, s.Checkpoint, []verify.Signature{one, one}, r.log); err == nil {
		t.Error("one sealer's signature, given twice, makes a majority")
	}
	if !rootlog.Signed(r.key, s.Checkpoint, one) || rootlog.Signed(r.key, r.seal(1).Checkpoint, one) || rootlog.Signed(r.key, s.Checkpoint, verify.Signature{Sealer: 3}) {
		t.Error("Signed does not accept exactly the signed checkpoint")
	}
	if err := r.log.Add(s.Header); err == nil {
		t.Error("the log takes epoch 0 twice")
	}
}

func TestTailProvesRecentEpochsAndRefusesTheRest(t *testing.T) {
	const kept, joined, missed = 20, 37, 100
	r, tail := newRegistry(), rootlog.NewTail(kept)
	for epoch := range uint64(160) {
		if s := r.seal(epoch); epoch >= joined && epoch != missed {
			tail.Add(s)
		}
		for old := range epoch + 1 {
			p, err := tail.Consistency(old+1, epoch+1)
			if err == nil {
				err = verify.CheckConsistency(must(rootlog.Head(old+1, r.log)), must(rootlog.Head(epoch+1, r.log)), p)
			}
			promised := old >= joined && old+kept >= epoch && (old > missed || epoch < missed)
			if err != nil && (promised || !errors.Is(err, rootlog.ErrNotKept)) {
				t.Fatalf("from epoch %d to %d: %v", old, epoch, err)
			}
		}
	}
	if got, most := tail.Kept(), 5*kept; got > most {
		t.Errorf("the tail keeps %d hashes, want at most %d", got, most)
	}
}

// TestWitnessCosigns plays a witness with the library that litewitness is built on.
func TestWitnessCosigns(t *testing.T) {
	r := newRegistry()
	r.seal(0)
	s := r.seal(1)
	head, signed, _ := strings.Cut(string(rootlog.WitnessRequest(r.key, ed25519.NewKeyFromSeed([]byte(strings.Repeat("r", ed25519.SeedSize))), s, 1, must(rootlog.ProveConsistency(1, 2, r.log)))), "\n\n")
	if want := "old 1\n" + r.log[1].String(); head != want {
		t.Errorf("the request starts %q, want %q", head, want)
	}
	n := must(note.Open([]byte(signed), note.VerifierList(must(note.NewVerifier(must(rootlog.VerifierKey(r.key, public(3))))))))
	if c := must(torchwood.ParseCheckpoint(n.Text)); c.Origin != r.key.Origin() || c.N != 2 || c.Hash != s.Checkpoint.Hash {
		t.Errorf("the witness reads %+v, want %+v", c, s.Checkpoint)
	}
	cosigner := must(torchwood.NewCosignatureSigner("witness.example", private(8)))
	_, reply, _ := bytes.Cut(must(note.Sign(&note.Note{Text: n.Text}, cosigner)), []byte("\n\n"))
	s.Cosignatures = must(rootlog.ParseCosignatures(reply))
	witnesses := []verify.Witness{must(verify.ParseWitness(cosigner.Verifier().String()))}
	if err := r.key.CheckWitnesses(must(r.key.CheckSignedRoot(s.Bytes())), witnesses, 1); err != nil {
		t.Error(err)
	}
}

func FuzzParseCosignatures(f *testing.F) {
	f.Add([]byte("— witness.example " + strings.Repeat("A", 102) + "==\n"))
	f.Add([]byte("— x\n"))
	f.Fuzz(func(t *testing.T, reply []byte) {
		if found, err := rootlog.ParseCosignatures(reply); (err == nil) != (len(found) > 0) {
			t.Errorf("got %d cosignatures and error %v", len(found), err)
		}
	})
}

func TestMovePutsAnyEpochUnderAnyLaterCheckpoint(t *testing.T) {
	r := newRegistry()
	var roots []*verify.SignedRoot
	for size := uint64(1); size <= 35; size++ {
		to := r.seal(size - 1)
		roots = append(roots, to)
		for epoch, s := range roots {
			moved := rootlog.Move(s, to, must(rootlog.ProveConsistency(s.Epoch+1, size, r.log)))
			if _, err := r.key.CheckSignedRoot(moved.Bytes()); err != nil || moved.Header != s.Header || moved.Checkpoint != to.Checkpoint {
				t.Fatalf("epoch %d under size %d: %v", epoch, size, err)
			}
			if size%3 == 0 {
				roots[epoch] = moved // It may start from a checkpoint that is later than its header.
			}
		}
	}
}
