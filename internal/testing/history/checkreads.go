package history

import (
	"crypto/sha256"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

const (
	// verifyBatch is how many proofs are held before they are checked and dropped.
	verifyBatch = 20_000
	// proofsPerPairing is how many proofs under one root are checked together.
	proofsPerPairing = 128
)

// A value is the SHA-256 of a record's value. The zero value is an absence.
type value [32]byte

// A sighting is what a verified proof showed of a key.
type sighting struct {
	value value
	epoch uint64
	line  int
	node  unique.Handle[string]
	local bool
}

// A provenRange is what a verified proof showed of all keys in [lo, hi).
type provenRange struct {
	sighting
	lo, hi  string // an empty hi is no bound
	records map[string]value
}

// A pendingRead waits for its root, and then holds the verdict.
type pendingRead struct {
	*Read
	line    int
	err     error
	answers []verify.Answer // one for each of keys
	proven  *verify.Range
}

// keys returns the keys of a read that is not of a range.
func (read *Read) keys() (keys [][]byte) {
	if read.Keys == nil {
		return [][]byte{read.Key}
	}
	for _, key := range read.Keys {
		keys = append(keys, key)
	}
	return keys
}

func (r *run) takeRead(read *Read, ms int64) {
	switch {
	case read.Refusal != "":
		r.ReadsRefused++
		f := failure{span: span{ms - read.TookMs, ms}, line: r.line, read: read}
		if read.At != nil && read.Refusal == string(httpwire.OutsideWindow) {
			r.service.disowned = append(r.service.disowned, f)
		} else if read.GaveUp {
			r.service.failures = append(r.service.failures, f)
		}
		return
	case read.At != nil && read.Epoch != *read.At:
		r.violatef(BadProof, "line %d: %s answered for epoch %d when asked for %d", r.line, read.Node, read.Epoch, *read.At)
	case read.Epoch < read.MinEpoch:
		r.violatef(Order, "line %d: a read of %x went back to epoch %d from %d", r.line, []byte(read.Key), read.Epoch, read.MinEpoch)
	}
	r.last = max(r.last, read.Epoch)
	if r.unverified = append(r.unverified, pendingRead{Read: read, line: r.line}); len(r.unverified) >= r.verifyAt {
		r.verifyReads()
	}
}

// verifyReads checks each proof whose root is known by now.
func (r *run) verifyReads() {
	byEpoch := map[uint64][]pendingRead{}
	r.unverified = slices.DeleteFunc(r.unverified, func(p pendingRead) bool {
		_, known := r.roots.headers[p.Epoch]
		if known {
			byEpoch[p.Epoch] = append(byEpoch[p.Epoch], p)
		}
		return known
	})
	r.verifyAt = len(r.unverified) + verifyBatch
	var batches [][]pendingRead
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		batches = slices.AppendSeq(batches, slices.Chunk(byEpoch[epoch], proofsPerPairing))
	}
	for _, batch := range inParallel(batches, r.verifyTogether) {
		for i := range batch {
			r.takeVerdict(&batch[i])
		}
	}
}

// verifyTogether gives their verdicts to reads of one epoch.
func (r *run) verifyTogether(batch []pendingRead) []pendingRead {
	root := r.roots.headers[batch[0].Epoch].Root
	var ofKeys []*pendingRead
	var keys, proofs [][]byte
	for i := range batch {
		if p := &batch[i]; p.Range != nil {
			p.proven, p.err = r.verifier.CheckSegment(root, *p.Range, p.Proof)
		} else if p.Keys != nil {
			p.answers, p.err = r.verifier.CheckPart(root, p.keys(), p.Proof)
		} else {
			ofKeys, keys, proofs = append(ofKeys, p), append(keys, p.Key), append(proofs, p.Proof)
		}
	}
	answers, err := r.verifier.CheckKeys(root, keys, proofs)
	for i, p := range ofKeys {
		if err == nil {
			p.answers = answers[i : i+1]
		} else {
			p.answers = make([]verify.Answer, 1)
			p.answers[0], p.err = r.verifier.CheckKey(root, p.Key, p.Proof)
		}
	}
	return batch
}

func (r *run) takeVerdict(p *pendingRead) {
	r.Proofs++
	seen := sighting{epoch: p.Epoch, line: p.line, node: unique.Make(p.Node), local: p.Local}
	switch {
	case p.err != nil:
		r.violatef(BadProof, "line %d: the proof from %s for epoch %d: %v", p.line, p.Node, p.Epoch, p.err)
	case p.proven != nil:
		proven := provenRange{sighting: seen, lo: string(p.Range.Start), hi: string(p.Range.End), records: map[string]value{}}
		if !p.proven.Complete && p.Range.Descending {
			proven.lo = string(p.proven.Next)
		} else if !p.proven.Complete {
			proven.hi = string(p.proven.Next)
		}
		for _, record := range p.proven.Records {
			proven.records[string(record.Key)] = record.ValueHash
		}
		r.ranges = append(r.ranges, proven)
	default:
		for i, key := range p.keys() {
			if seen.value = (value{}); p.answers[i].Present {
				seen.value = sha256.Sum256(p.answers[i].Value)
			}
			s := r.story(key)
			s.sightings = append(s.sightings, seen)
		}
	}
}

// spreadRanges turns each range into a sighting of each of the run's keys in it.
func (r *run) spreadRanges(sortedKeys []string) {
	for _, proven := range r.ranges {
		i, _ := slices.BinarySearch(sortedKeys, proven.lo)
		for ; i < len(sortedKeys) && (proven.hi == "" || sortedKeys[i] < proven.hi); i++ {
			if s := r.keys[sortedKeys[i]]; len(s.writes) > 0 {
				proven.value = proven.records[sortedKeys[i]]
				s.sightings = append(s.sightings, proven.sighting)
			}
		}
	}
}

// inParallel maps items through f on every core.
func inParallel[In, Out any](items []In, f func(In) Out) []Out {
	results := make([]Out, len(items))
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(items)); i = next.Add(1) - 1 {
				results[i] = f(items[i])
			}
		})
	}
	workers.Wait()
	return results
}
