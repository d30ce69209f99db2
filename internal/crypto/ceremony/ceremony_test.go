package ceremony

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

var params = scheme.Params{ID: RegistryID("test"), Shape: scheme.Shape{Top: []int{2, 2}, Lower: []int{2, 3}}}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func contribute(tb testing.TB, fs vfs.FS, party string) *Key {
	tb.Helper()
	must(Contribute(tb.Context(), fs, party, params, party, nil))
	return must(Open(fs, party))
}

func TestCondition12TheKeyIsTheSumOfIndependentKeys(t *testing.T) {
	fs := vfs.NewMem()
	a, b, c := contribute(t, fs, "a"), contribute(t, fs, "b"), contribute(t, fs, "c")
	must(Combine(t.Context(), fs, "abc", []*Key{a, b, c}, nil))
	all := must(Open(fs, "abc"))
	if err := all.Verify(t.Context(), nil); err != nil || len(all.Transcript) != 3 {
		t.Fatalf("Verify = %v, with %d contributions", err, len(all.Transcript))
	}
	cb := must(Combine(t.Context(), fs, "cb", []*Key{c, b}, nil))
	if other := must(Combine(t.Context(), fs, "cba", []*Key{cb, a}, nil)); other.Manifest.Hash() != all.Manifest.Hash() {
		t.Error("the order of combining changes the key")
	}

	values := commitment.Vector{}.With([]commitment.Change{{Slot: 4, Value: scheme.HashToScalar(nil)}})
	prover := commitment.NewProver(must(all.folder.Slice(2)), commitment.NewBudget(0))
	report := must(commitment.Prepare([]commitment.Job{{Prover: prover, Values: values}}))[0]
	top := commitment.NewTop(params, all.Manifest.DeedKeys).Update([]commitment.TopChange{{Shard: 1}, {Shard: 2, Report: report}})
	sealed := []commitment.SealedTop{{Shard: 1, Opening: top.Open([]uint32{1})[0]}}
	if err := all.folder.Checker().CheckTops(top.Root(), sealed); err != nil {
		t.Errorf("an opening made with the sum: %v", err)
	}
	if a.folder.Checker().CheckTops(top.Root(), sealed) == nil {
		t.Error("one party's key accepts the sum's openings")
	}
}

func TestCondition12APartyCannotCancelAnother(t *testing.T) {
	fs := vfs.NewMem()
	honest := contribute(t, fs, "honest").Transcript[0]
	// The rogue publishes its own key minus the honest one, to know the sum's secrets.
	secrets := must(setup.NewSecrets(params.Shape))
	rogue := must(prove(params, "rogue", secrets))
	for i := range rogue.Shares {
		rogue.Shares[i].Public.Sub(&rogue.Shares[i].Public, &honest.Shares[i].Public)
	}
	keys := func(shard uint32) (*setup.ShardKeys, error) { return secrets.ShardKeys(params, shard), nil }
	if forged := must(write(t.Context(), fs, "forged", params, Transcript{honest, rogue}, nil, keys)); forged.Verify(t.Context(), nil) != nil {
		t.Fatal("the forged key should be well formed, so that only the proofs can expose it")
	}
	if _, err := Open(fs, "forged"); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "rogue") {
		t.Errorf("got %v, want ErrInvalid for the rogue", err)
	}

	// Nor can whoever combines list a party and leave its key out.
	own := must(prove(params, "combiner", secrets))
	must(write(t.Context(), fs, "left-out", params, Transcript{own}, nil, keys))
	if err := durable.WriteFile(fs, "left-out/transcript", codec.Append(nil, &Transcript{honest, own})); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(fs, "left-out"); !errors.Is(err, ErrInvalid) {
		t.Errorf("got %v, want ErrInvalid", err)
	}
}

func TestCondition12EverySecretHasItsOwnProof(t *testing.T) {
	good := must(prove(params, "a", must(setup.NewSecrets(params.Shape))))
	for i := range good.Shares {
		c := Contribution{good.Name, slices.Clone(good.Shares)}
		c.Shares[i].Response.Double(&c.Shares[i].Response)
		if c.check(params) == nil {
			t.Errorf("secret %d passes with a false proof", i)
		}
	}
	renamed, elsewhere, reshaped := Contribution{"b", good.Shares}, params, params
	elsewhere.ID[0]++
	reshaped.Shape = scheme.Shape{Top: []int{2}, Lower: []int{2, 2, 3}}
	if renamed.check(params) == nil || good.check(elsewhere) == nil || good.check(reshaped) == nil {
		t.Error("a proof passes under another name, registry or shape")
	}
}

func TestOneWrongPointIsFoundAndItsPartyNamed(t *testing.T) {
	fs := vfs.NewMem()
	honest := contribute(t, fs, "honest")
	secrets := must(setup.NewSecrets(params.Shape))
	transcript := Transcript{must(prove(params, "careless", secrets))}
	width := 1 + params.Levels()
	for name, pick := range map[string]func(*setup.ShardKeys) []setup.Point{
		"tag":       func(k *setup.ShardKeys) []setup.Point { return k.Keys[:1] },
		"top W":     func(k *setup.ShardKeys) []setup.Point { return k.Keys[width+2:][:1] },
		"last W":    func(k *setup.ShardKeys) []setup.Point { return k.Keys[len(k.Keys)-1:] },
		"deed W":    func(k *setup.ShardKeys) []setup.Point { return k.Deed[2:] },
		"deed base": func(k *setup.ShardKeys) []setup.Point { return k.Deed },
		"slot base": func(k *setup.ShardKeys) []setup.Point {
			k.Bases[0].Double(&k.Bases[0]) // With its keys doubled too, only the hash to the curve tells.
			return k.Keys[:width]
		},
	} {
		bad := must(write(t.Context(), fs, "careless "+name, params, transcript, nil, func(shard uint32) (*setup.ShardKeys, error) {
			k := secrets.ShardKeys(params, shard)
			if shard == 3 {
				points := pick(k)
				for i := range points {
					points[i].Double(&points[i])
				}
			}
			return k, nil
		}))
		if err := bad.Verify(t.Context(), nil); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: Verify = %v, want ErrInvalid", name, err)
		}
		if _, err := Combine(t.Context(), fs, "sum", []*Key{honest, bad}, nil); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), bad.Dir) {
			t.Errorf("%s: Combine = %v, want ErrInvalid for %s", name, err, bad.Dir)
		}
		if _, err := setup.ReadManifest(fs, "sum"); err == nil {
			t.Fatalf("%s: a failed sum was left looking finished", name)
		}
	}
}

func TestCombineRefusesInputsThatDoNotBelongTogether(t *testing.T) {
	fs := vfs.NewMem()
	a, b := contribute(t, fs, "a"), contribute(t, fs, "b")
	other := must(Contribute(t.Context(), fs, "other", scheme.Params{Shape: params.Shape}, "c", nil))
	for want, err := range map[string]error{
		"twice":                second(Combine(t.Context(), fs, "sum", []*Key{a, b, a}, nil)),
		"different registries": second(Combine(t.Context(), fs, "sum", []*Key{a, other}, nil)),
		"already holds a key":  second(Combine(t.Context(), fs, "a", []*Key{a, b}, nil)),
		"printable":            second(Contribute(t.Context(), fs, "d", params, "\x1b[2J", nil)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := Open(fs, "a"); err != nil {
		t.Errorf("an input was harmed: %v", err)
	}
}

func second(_ *Key, err error) error { return err }

func FuzzTranscript(f *testing.F) {
	f.Add(codec.Append(nil, &contribute(f, vfs.NewMem(), "a").Transcript))
	f.Add([]byte{transcriptVersion, 1, 1, 'a', 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		transcript, err := parseTranscript(data)
		if err != nil {
			return
		}
		if !bytes.Equal(codec.Append(nil, &transcript), data) {
			t.Error("a transcript has two encodings")
		}
		if transcript.check(params) == nil && transcript[0].Name != "a" {
			t.Error("a changed transcript passes")
		}
	})
}

// BenchmarkShard times the work of combining and verifying, for one shard number
// of the full-scale shape.
func BenchmarkShard(b *testing.B) {
	params := scheme.Params{Shape: must(scheme.ShapeFor(8192, 4096))}
	secrets := must(setup.NewSecrets(params.Shape))
	keys, checker := secrets.ShardKeys(params, 0), commitment.NewChecker(params, secrets.VerifyingKey())
	b.Run("add", func(b *testing.B) {
		for b.Loop() {
			addPoints(keys.Keys, keys.Keys)
		}
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			if !fits(checker, params, 0, keys) {
				b.Fatal("good keys do not fit")
			}
		}
	})
}
