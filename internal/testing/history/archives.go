package history

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"slices"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file reads the past from a registry's archives. Their proofs are judged as any others are.

const (
	// One read in pastShare is of any epoch of the recording, since each may cost an archive tens of milliseconds.
	pastShare = 10
	// maxOwedEpochs is at how many epochs each archive must prove something when that is demanded.
	maxOwedEpochs = 200
)

func (r *Recorder) refreshArchives(ctx context.Context) []client.Archive {
	if status, err := r.patient.Status(ctx); err == nil {
		r.archives.Store(&status.Archives)
	}
	if known := r.archives.Load(); known != nil {
		return *known
	}
	return nil
}

// randomPastRead asks the Go client, which the nodes refer to an archive, or else an archive directly.
func (r *Recorder) randomPastRead(ctx context.Context) {
	archives := *r.archives.Load()
	if len(archives) == 0 || !oneIn(pastShare) {
		return
	}
	k, _ := r.keys.forRead(r.layout.Load())
	read := &Read{Key: k.bytes, At: new(r.roots.recent(math.MaxUint64))}
	switch mathrand.N(8) {
	case 0:
		r.readMany(ctx, read.At, 0, k.bytes)
	case 1, 2, 3:
		r.readByClient(ctx, read)
	default:
		r.addRead(r.askArchive(ctx, pick(archives), k.bytes, *read.At))
	}
}

// askArchive asks for a key, or for the range that starts with it.
func (r *Recorder) askArchive(ctx context.Context, archive client.Archive, key []byte, epoch uint64) *Read {
	read, path, query := &Read{Key: key, At: &epoch, Node: archive.URL}, httpwire.PathKey, httpwire.Query{Key: key}
	if oneIn(2) {
		read.Key, read.Range, path = nil, &verify.Question{Start: key, Limit: 1 + mathrand.N(maxRangeRecords)}, httpwire.PathRange
		query = httpwire.Query{Start: key, Limit: uint64(read.Range.Limit)}
	}
	query.Epoch = httpwire.Some(epoch)
	var answer httpwire.Answer
	if err := r.ask(ctx, archive.URL, path, query, nil, &answer); err != nil {
		read.Refusal = "from an archive: " + err.Error() // It says nothing of the nodes' window.
	} else {
		read.Epoch, read.Proof = answer.Epoch, answer.Proof
	}
	return read
}

func keeps(archive client.Archive, epoch uint64) bool {
	return slices.ContainsFunc(archive.Epochs, func(run client.EpochRun) bool { return run.First <= epoch && epoch <= run.Last })
}

// DemandArchives requires each archive to catch up, and to prove something at the epochs of the recording that it says it
// keeps. With whole, it may have no gap and no damage. Call it when the registry is healthy.
func (r *Recorder) DemandArchives(ctx context.Context, whole bool) {
	if known := r.archives.Load(); known == nil || len(*known) == 0 {
		return
	}
	latest := r.roots.latest()
	if root, err := r.patient.Root(ctx); err == nil {
		latest = root.Epoch + 1 // No report from before the call has it.
	}
	lacks := func(a client.Archive) bool {
		return !keeps(a, latest) || whole && (len(a.Gaps) > 0 || a.DamagedVolumes > 0)
	}
	if !r.insist(ctx, func() bool { return !slices.ContainsFunc(r.refreshArchives(ctx), lacks) }) && ctx.Err() == nil {
		r.log.add(Event{Unarchived: fmt.Sprintf("not every archive has all that it should up to epoch %d: %+v", latest, *r.archives.Load())})
		return
	}
	for _, archive := range *r.archives.Load() {
		epochs := mathrand.Perm(int(latest - r.roots.first))
		for _, i := range epochs[:min(len(epochs), maxOwedEpochs)] {
			if !r.demandProof(ctx, archive, r.roots.first+uint64(i)) {
				break
			}
		}
	}
}

// demandProof reports whether an archive proves one of its keys at an epoch, or no longer says that it keeps that.
func (r *Recorder) demandProof(ctx context.Context, archive client.Archive, epoch uint64) bool {
	lo, _ := hex.DecodeString(archive.LoHex) // A wrong range only makes the demand fail.
	hi, _ := hex.DecodeString(archive.HiHex)
	k, _ := r.keys.forRead(r.layout.Load())
	key := k.bytes
	if !(wire.KeyRange{Lo: lo, Hi: hi}).Has(key) {
		key = slices.Concat(lo, make([]byte, max(0, 1-len(lo))))
	}
	var read *Read
	met := !keeps(archive, epoch) || r.insist(ctx, func() bool {
		read = r.askArchive(ctx, archive, key, epoch)
		r.addRead(read)
		return read.Refusal == "" || !slices.ContainsFunc(r.refreshArchives(ctx), func(a client.Archive) bool { return a.Name == archive.Name && keeps(a, epoch) })
	})
	if !met && ctx.Err() == nil {
		r.log.add(Event{Unarchived: fmt.Sprintf("%s says that it keeps epoch %d, and does not prove key %x there: %s", archive.Name, epoch, key, read.Refusal)})
	}
	return met
}
