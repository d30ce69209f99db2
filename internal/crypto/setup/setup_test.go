package setup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// The slots end in a part of a chunk.
var params = scheme.Params{ID: [32]byte{1}, Shape: scheme.Shape{Top: []int{2, 2}, Lower: []int{7, 10}}}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func generate(tb testing.TB) *Folder {
	tb.Helper()
	fs := vfs.NewCrashableMem()
	must(Generate(tb.Context(), fs, "", params, nil))
	fs = fs.CrashClone(vfs.CrashCloneCfg{}) // Only what was synced is left.
	return NewFolder(fs, "", must(ReadManifest(fs, "")), nil)
}

type smallDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes}, nil
}

func TestAKeyThatCannotFitIsRefusedBeforeItIsMade(t *testing.T) {
	needBytes := uint64(params.Shards() * layoutOf(params.Shape).fileBytes())
	fs := vfs.NewMem()
	_, err := Generate(t.Context(), smallDisk{fs, needBytes - 1}, "key", params, func(int, int) { t.Error("a slice was made") })
	if err == nil || !strings.Contains(err.Error(), "are free") {
		t.Errorf("got %v, want an error about the room", err)
	}
	if _, err := Generate(t.Context(), smallDisk{fs, needBytes}, "key", params, nil); err != nil {
		t.Errorf("with just enough room: %v", err)
	}
}

func TestKeysAreAsDefined(t *testing.T) {
	const shard = 2
	secrets := must(NewSecrets(params.Shape))
	key := func(base Point, i, digit int) Point {
		f := new(big.Int).Mul(secrets[0].BigInt(new(big.Int)), big.NewInt(int64(digit)))
		return *base.ScalarMultiplication(&base, f.Sub(secrets[1+i].BigInt(new(big.Int)), f))
	}
	g := params.DeedBase(shard)
	want := &ShardKeys{Deed: []Point{g, key(g, 1, 1), key(g, 2, 0)}}
	for slot := range uint32(params.Slots()) {
		h := params.SlotBase(shard, slot)
		want.Bases, want.Keys = append(want.Bases, h), append(want.Keys, key(h, 0, 0))
		for i, digit := range params.Digits(shard, slot) {
			want.Keys = append(want.Keys, key(h, 1+i, digit))
		}
	}
	fs := vfs.NewMem()
	m := must(Write(t.Context(), fs, "key", params, secrets.VerifyingKey(), nil, func(shard uint32) (*ShardKeys, error) {
		return secrets.ShardKeys(params, shard), nil
	}))
	// The lists are compared whole, so a g_s has no tag or lower key (condition 11).
	got := must(NewFolder(fs, "key", m, nil).ShardKeys(shard))
	if !slices.Equal(got.Deed, want.Deed) || !slices.Equal(got.Bases, want.Bases) || !slices.Equal(got.Keys, want.Keys) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCondition11SecretsAreFreshIndependentAndNonzero(t *testing.T) {
	seen := map[scheme.G2]bool{{}: true}
	for range 2 {
		vk := generate(t).manifest.VerifyingKey
		for _, q := range append(vk.A, vk.B) {
			if seen[q] {
				t.Error("a secret is zero, or was used before")
			}
			seen[q] = true
		}
	}
}

func TestCondition11SecretsAreNeverStored(t *testing.T) {
	f := generate(t)
	names := slices.Concat(must(f.fs.List("")), must(f.fs.List(slicesName)))
	if slices.Sort(names); !slices.Equal(names, []string{"0", "1", "2", "3", manifestName, slicesName}) {
		t.Errorf("the folder holds %v", names)
	}
	// Every byte of each file is accounted for by public points and hashes.
	if !bytes.Equal(must(durable.ReadFile(f.fs, manifestName)), f.manifest.Bytes()) {
		t.Error("the manifest holds more than its fields")
	}
	for shard := range uint32(params.Shards()) {
		if want, _ := f.layout.encode(must(f.ShardKeys(shard))); !bytes.Equal(must(durable.ReadFile(f.fs, slicePath(f.fs, "", shard))), want) {
			t.Errorf("slice %d holds more than its keys", shard)
		}
	}
	secrets := must(NewSecrets(params.Shape))
	secrets.Erase()
	if slices.ContainsFunc(secrets, func(s commitment.Scalar) bool { return !s.IsZero() }) {
		t.Error("Erase left a secret")
	}
}

func TestCondition11BadVerifyingKeysAreRefused(t *testing.T) {
	good := generate(t).manifest
	var u bn254.E2
	outside := bn254.MapToCurve2(u.SetOne()) // on the curve, with its cofactor not cleared
	for name, q := range map[string]scheme.G2{"the identity": {}, "outside the subgroup": outside, "repeated": good.VerifyingKey.A[1]} {
		b, tag := *good, *good
		b.VerifyingKey.B = q
		tag.VerifyingKey.A = append([]scheme.G2{q}, good.VerifyingKey.A[1:]...)
		for _, m := range []Manifest{b, tag} {
			if _, err := ParseManifest(m.Bytes()); err == nil {
				t.Errorf("a key with a point that is %s was accepted", name)
			}
		}
	}
}

func TestGenerateKeepsAnExistingKeyAndCanBeStopped(t *testing.T) {
	f := generate(t)
	if _, err := Generate(t.Context(), f.fs, "", params, nil); err == nil || must(ReadManifest(f.fs, "")).Hash() != f.manifest.Hash() {
		t.Errorf("a key was overwritten: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := Generate(ctx, f.fs, "next", params, func(int, int) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want context.Canceled", err)
	}
	var steps []int
	must(Generate(t.Context(), f.fs, "next", params, func(done, _ int) { steps = append(steps, done) }))
	if !slices.Equal(steps, []int{1, 2, 3, 4}) {
		t.Errorf("progress went %v", steps)
	}
}

// lastSlotData uses the last chunk of a slice.
func lastSlotData(f *Folder, shard uint32) (Point, error) {
	slice, err := f.Slice(shard)
	if err != nil {
		return Point{}, err
	}
	values := commitment.Vector{}.With([]commitment.Change{{Slot: 69, Value: *new(commitment.Scalar).SetOne()}})
	reports, err := commitment.Prepare([]commitment.Job{{Prover: commitment.NewProver(slice, commitment.NewBudget(0)), Values: values}})
	if err != nil {
		return Point{}, err
	}
	return reports[0].Data, nil
}

func TestMissingAndDamagedSlicesAreFetched(t *testing.T) {
	const shard = 1
	origin, fs, fetches := generate(t), vfs.NewMem(), 0
	f := NewFolder(fs, "key", origin.manifest, func(shard uint32, offset uint64) ([]byte, error) {
		if offset == 0 {
			fetches++
		}
		piece, err := origin.Piece(shard, offset)
		return piece[:min(len(piece), 5000)], err
	})
	read := func(what string, wantFetches int) {
		t.Helper()
		fetches = 0
		if got, err := lastSlotData(f, shard); err != nil || got != params.SlotBase(shard, 69) || fetches != wantFetches {
			t.Errorf("%s: got %v, %v after %d fetches, want %d", what, got, err, fetches, wantFetches)
		}
	}
	read("missing", 1)
	read("held", 0)
	if got := must(fs.List("key/slices")); !slices.Equal(got, []string{"1"}) {
		t.Errorf("the folder holds %v, want only its own slice", got)
	}
	path := slicePath(fs, "key", shard)
	for what, damage := range map[string]func([]byte) []byte{
		"header":        func(b []byte) []byte { b[70] ^= 1; return b },
		"last chunk":    func(b []byte) []byte { b[len(b)-1] ^= 1; return b },
		"cut short":     func(b []byte) []byte { return b[:len(b)/2] },
		"another shard": func([]byte) []byte { return must(origin.Piece(0, 0)) },
	} {
		if err := durable.Replace(fs, path, damage(must(durable.ReadFile(fs, path)))); err != nil {
			t.Fatal(err)
		}
		if _, err := f.Piece(shard, 0); !errors.Is(err, ErrNotHeld) {
			t.Errorf("%s: Piece = %v, want ErrNotHeld", what, err)
		}
		read(what, 1)
	}
	if _, err := f.Slice(4); !errors.Is(err, ErrNotHeld) {
		t.Errorf("a shard number outside the shape: got %v, want ErrNotHeld", err)
	}
}

func FuzzFetchedSlice(f *testing.F) {
	origin := generate(f)
	good := must(origin.Piece(0, 0))
	f.Add(good)
	f.Add(good[:100])
	f.Add(append(slices.Clone(good), 0))
	f.Add(must(origin.Piece(1, 0)))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, file []byte) {
		folder := NewFolder(vfs.NewMem(), "key", origin.manifest, func(_ uint32, offset uint64) ([]byte, error) {
			return file[offset:], nil
		})
		if _, err := folder.Slice(0); (err == nil) != bytes.Equal(file, good) {
			t.Errorf("got %v", err)
		}
	})
}

func FuzzManifest(f *testing.F) {
	f.Add(codec.Append(nil, generate(f).manifest))
	f.Add([]byte{manifestVersion})
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := ParseManifest(body); err == nil {
			t.Error("a manifest without its checksum was accepted")
		}
		sum := sha256.Sum256(body)
		file := slices.Concat(body, sum[:])
		if m, err := ParseManifest(file); err == nil && !bytes.Equal(m.Bytes(), file) {
			t.Error("a manifest has two encodings")
		}
	})
}

// BenchmarkShardKeys times the setup of one shard of the full-scale shape.
func BenchmarkShardKeys(b *testing.B) {
	params := scheme.Params{Shape: scheme.Shape{Top: []int{32, 24, 16}, Lower: []int{16, 16, 16}}}
	secrets := must(NewSecrets(params.Shape))
	for b.Loop() {
		layoutOf(params.Shape).encode(secrets.ShardKeys(params, 0))
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*params.Slots()), "us/slot")
}

func TestAbridgedManifestNamesTheSameKey(t *testing.T) {
	f := generate(t)
	abridged := must(ParseManifest(f.manifest.Abridged().Bytes()))
	if !abridged.IsAbridged() || abridged.Hash() != f.manifest.Hash() {
		t.Errorf("an abridged manifest has %d deed keys and hash %x, want none and %x", len(abridged.DeedKeys), abridged.Hash(), f.manifest.Hash())
	}
	node := NewFolder(vfs.NewMem(), "", abridged, f.Piece)
	if _, err := node.Slice(1); err != nil {
		t.Errorf("fetch a slice with an abridged manifest: %v", err)
	}
	if _, err := node.ShardKeys(1); !errors.Is(err, ErrAbridged) {
		t.Errorf("ShardKeys with an abridged manifest: %v, want %v", err, ErrAbridged)
	}
	f.manifest.DeedKeys[0] = f.manifest.DeedKeys[1]
	if f.manifest.Hash() == abridged.Hash() {
		t.Error("the hash does not cover the deed keys")
	}
}
