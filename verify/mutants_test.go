package verify_test

import (
	"encoding/json"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/shardroot/shardroot/verify"
)

var (
	mutantDir  = flag.String("mutants", "", "a folder for mutated vectors with this verifier's answers, to which js/test/mutants.test.js holds the other")
	mutantSeed = flag.Uint64("mutant-seed", 1, "the seed of the mutations")
)

const mutantsPerVector = 8

// mutateBytes returns a changed copy of data, which may take a piece of other.
func mutateBytes(random *rand.Rand, data, other hexBytes) hexBytes {
	if len(data) == 0 {
		return hexBytes{byte(random.Uint32())}
	}
	// Counts, lengths and flags are mostly near the start.
	data, at := slices.Clone(data), random.IntN(1+random.IntN(len(data)))
	switch random.IntN(9) {
	case 0:
		data[at]++
	case 1:
		data[at]--
	case 2:
		data[at] = []byte{0, 0x7f, 0x80, 0xff}[random.IntN(4)]
	case 3:
		return data[:len(data)-1-at]
	case 4:
		return slices.Insert(data, len(data)-at, 0)
	case 5:
		return slices.Delete(data, at, at+1)
	case 6:
		return append(data[:at], other[min(at, len(other)):]...)
	default:
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	}
	return data
}

// mutate returns c with a change to its evidence or to its question. Other is of the same kind.
func (c vector) mutate(random *rand.Rand, other vector) vector {
	c.Proofs = slices.Clone(c.Proofs)
	var changes []func()
	change := func(data *hexBytes, other hexBytes) {
		changes = append(changes, func() { *data = mutateBytes(random, *data, other) })
	}
	if c.Data != nil {
		change(&c.Data, other.Data)
	}
	if len(c.Proofs) > 0 && len(other.Proofs) > 0 {
		mine, theirs := &c.Proofs[random.IntN(len(c.Proofs))], other.Proofs[random.IntN(len(other.Proofs))]
		changes = append(changes, func() { *mine = theirs })
		if c.Kind != "consistency" { // Its proofs are hashes, whose length the type fixes.
			for range 4 {
				change(mine, theirs)
			}
		}
	}
	switch c.Kind {
	case "key":
		change(&c.Key, other.Key)
	case "range", "segment":
		change(&c.Start, other.Start)
		change(&c.End, other.End)
		changes = append(changes, func() { c.Limit = random.IntN(6) }, func() { c.KeysOnly = !c.KeysOnly }, func() { c.Descending = !c.Descending })
	case "receipt":
		mine, err := verify.ParseReceipt(c.Data)
		theirs, otherErr := verify.ParseReceipt(other.Data)
		for i := 0; i < 4 && err == nil && otherErr == nil; i++ { // A forger mends the checksum.
			changes = append(changes, func() {
				editReceipt(random, mine, theirs)
				c.Data = mine.Bytes()
			})
		}
	case "unchanged", "changes":
		changes = append(changes, func() { c.Shard = random.Uint32N(6) })
	case "consistency":
		changes = append(changes, func() { c.OlderSize = random.Uint64N(12) }, func() { c.NewerSize = random.Uint64N(12) })
	}
	if len(changes) > 0 {
		changes[random.IntN(len(changes))]()
	}
	return c
}

// canBeAsked reports whether c has a valid question. Any other is the caller's mistake, and no evidence is judged.
func (c vector) canBeAsked() bool {
	return (c.Kind != "key" || verify.ValidateKey(c.Key) == nil) && verify.Question{Start: c.Start, End: c.End}.Validate() == nil
}

func TestMutatedVectors(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*mutantSeed, 0))
	for _, path := range must(filepath.Glob(vectorDir + "/*.json")) {
		var file vectorFile
		must(0, json.Unmarshal(must(os.ReadFile(path)), &file))
		v, mutants := verify.NewVerifier(must(verify.ParseRegistryKey(file.RegistryKey))), vectorFile{RegistryKey: file.RegistryKey}
		for _, c := range file.Vectors {
			alike := slices.DeleteFunc(slices.Clone(file.Vectors), func(other vector) bool { return other.Kind != c.Kind })
			for i := 0; i < mutantsPerVector && c.Kind != "values"; i++ {
				m := c.mutate(random, alike[random.IntN(len(alike))])
				if !m.canBeAsked() {
					continue
				}
				m.Name += ", mutant " + strconv.Itoa(i)
				var err error
				if m.Want, err = m.run(v); err != nil && m.Kind != "registry_key" && !errors.Is(err, verify.ErrInvalid) {
					t.Errorf("%s: error %q does not wrap ErrInvalid", m.Name, err)
				}
				mutants.Vectors = append(mutants.Vectors, m)
			}
		}
		if *mutantDir != "" {
			must(0, os.WriteFile(filepath.Join(*mutantDir, filepath.Base(path)), must(json.Marshal(mutants)), 0o600))
		}
	}
}

// mutate returns c with a change to its evidence or to its questions.
func (c outcomeVector) mutate(random *rand.Rand, other outcomeVector) outcomeVector {
	switch random.IntN(8) {
	case 0:
		c.Statement = mutateBytes(random, c.Statement, other.Statement)
	case 1:
		c.Proof = other.Proof
	case 2, 3:
		c.Requests = slices.Concat(c.Requests, other.Requests)
		for i := range c.Requests {
			r := &c.Requests[i]
			r.Key, r.IDEpoch, r.Deadline = hexBytes{byte('a' + random.IntN(26)/(1+random.IntN(4)))}, random.Uint64N(6), random.Uint64N(5)
			if random.IntN(2) == 0 { // Its neighbours in a table are the closest misses.
				r.Fingerprint = slices.Clone(r.Fingerprint)
				r.Fingerprint[random.IntN(len(r.Fingerprint))] ^= 1 << random.IntN(8)
			}
		}
	default:
		c.Proof = mutateBytes(random, c.Proof, other.Proof)
	}
	return c
}

func randomTxnVector(random *rand.Rand, name string) txnVector {
	// A shard alone never finds a transaction doomed.
	outcomes := []verify.Outcome{verify.Unproven, verify.Pending, verify.Pending, verify.Expired, verify.ConditionFailed, verify.ConditionFailed, verify.Sealed}
	c := txnVector{Name: name}
	var keys []verify.Verdict
	for range 1 + random.IntN(4) {
		v := verify.Verdict{Outcome: outcomes[random.IntN(len(outcomes))]}
		if v.Outcome != verify.Unproven {
			v.Epoch = 1 + random.Uint64N(4)
		}
		keys, c.Keys, c.Conditional = append(keys, v), append(c.Keys, is(v.Outcome, v.Epoch)), append(c.Conditional, random.IntN(3) > 0)
	}
	want := verify.TxnVerdict(keys, c.Conditional)
	c.Want = is(want.Outcome, want.Epoch)
	return c
}

func TestMutatedOutcomes(t *testing.T) {
	t.Parallel()
	random, key, vectors := rand.New(rand.NewPCG(*mutantSeed, 0)), newHistory().key, outcomeVectors()
	mutants := outcomeFile{RegistryKey: key.Bytes()}
	for _, c := range vectors {
		for i := range 3 * mutantsPerVector {
			m := c.mutate(random, vectors[random.IntN(len(vectors))])
			m.Name += ", mutant " + strconv.Itoa(i)
			var err error
			if m.Want, err = m.run(key); err != nil && !errors.Is(err, verify.ErrInvalid) {
				t.Errorf("%s: error %q does not wrap ErrInvalid", m.Name, err)
			}
			mutants.Vectors, mutants.Transactions = append(mutants.Vectors, m), append(mutants.Transactions, randomTxnVector(random, m.Name))
		}
	}
	if *mutantDir != "" {
		must(0, os.MkdirAll(filepath.Join(*mutantDir, "outcomes"), 0o700))
		must(0, os.WriteFile(filepath.Join(*mutantDir, "outcomes", "outcomes.json"), must(json.Marshal(mutants)), 0o600))
	}
}
