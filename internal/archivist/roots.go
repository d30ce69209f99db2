package archivist

import (
	"context"
	"errors"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// This file decides which epoch answers a read, and serves roots. Its methods and those of reads.go are an api.Prover.

// A read of an epoch that is about to be stored waits for it, for an epoch interval at most.
const storedPoll = 20 * time.Millisecond

// RegistryKey returns the registry key with every change of sealers so far.
func (a *Archive) RegistryKey() *verify.RegistryKey { return a.key.Load() }

// Newest names the last epoch stored.
func (a *Archive) Newest() reads.Newest { return reads.Newest{Epoch: max(a.end(), 1) - 1} }

// Address returns where another archive is.
func (a *Archive) Address(p wire.Peer) (httpwire.Node, bool) {
	if d := a.directory.Load(); d != nil && d.Find(p) != nil {
		return httpwire.NodeOf(d.Find(p).PeerInfo), true
	}
	return httpwire.Node{}, false
}

// Await returns the epoch that answers a read: the named one, or else the newest if the archive is following.
func (a *Archive) Await(ctx context.Context, _ []byte, named httpwire.Optional, minEpoch uint64) (uint64, error) {
	for _, asked := range []context.Context{a.informed, a.lease.tried} {
		select {
		case <-asked.Done():
		case <-ctx.Done():
		}
		if asked.Err() == nil {
			return 0, httpwire.Errorf(httpwire.Recovering, "this archive has yet to ask what has expired")
		}
	}
	want := minEpoch
	if named.Set {
		want = named.N
	}
	if end := a.end(); want >= end && want < end+2 && a.InService() {
		ctx, cancel := context.WithTimeout(ctx, a.cfg.Settings.EpochInterval)
		defer cancel()
		for want >= a.end() && wait.For(ctx, storedPoll) {
			continue
		}
	}
	switch err := a.Ready(); {
	case named.Set:
		return want, nil
	case err != nil:
		return 0, err
	case want >= a.end():
		return 0, httpwire.Errorf(httpwire.FutureEpoch, "this archive has yet to store epoch %d", want)
	}
	return a.end() - 1, nil
}

// Root returns the root of any epoch that was ever sealed, from a volume or else from a sealer.
func (a *Archive) Root(epoch uint64) (*reads.Root, error) {
	return a.roots.load(epoch, func() (*reads.Root, int64, error) {
		signed, err := a.storedRoot(epoch)
		if err != nil {
			err = askSealers(a, &wire.RootRequest{Epoch: epoch}, func(reply *wire.RootReply) (err error) {
				signed, err = a.checkSigned(reply.SignedRoot, epoch)
				return err
			})
		}
		if err != nil {
			return nil, 0, errOfSealers(err, epoch)
		}
		const overheadBytes = 256
		root := &reads.Root{Header: signed.Header, LogSize: signed.Checkpoint.Size, Signed: signed.Bytes()}
		return root, int64(len(root.Signed)) + overheadBytes, nil
	})
}

// StepsBack returns the epochs at which the sealers say that the roots' times have stepped back.
func (a *Archive) StepsBack() (steps *wire.StepsBack, _ error) {
	err := askSealers(a, &wire.StepsBackRequest{}, func(reply *wire.StepsBack) error {
		steps = reply // The reader checks the signatures.
		return nil
	})
	if err != nil {
		return nil, errOfSealers(err, a.end())
	}
	return steps, nil
}

func errOfSealers(err error, epoch uint64) error {
	if someSaid(err, wire.TooNew) {
		return httpwire.Errorf(httpwire.FutureEpoch, "epoch %d is not sealed yet", epoch)
	}
	return httpwire.Errorf(httpwire.Unavailable, "asking a sealer: %v", err)
}

func (a *Archive) storedRoot(epoch uint64) (*verify.SignedRoot, error) {
	v := a.library.Find(epoch)
	if v == nil {
		return nil, rootlog.ErrNotKept
	}
	data, err := v.SignedRoot(epoch)
	if err != nil {
		return nil, err
	}
	signed, err := a.checkSigned(data, epoch)
	if err != nil {
		return nil, v.Condemn(err)
	}
	return signed, nil
}

// Consistency proves that the root log at newSize extends the log at oldSize, where 1 <= oldSize <= newSize.
// The volumes have the hashes too, but in many places, so they are read only if no sealer answers.
func (a *Archive) Consistency(oldSize, newSize uint64) (proof []tlog.Hash, err error) {
	if oldSize == newSize {
		return nil, nil
	}
	var ends [2]verify.Checkpoint
	for i, size := range []uint64{oldSize, newSize} {
		root, err := a.Root(size - 1)
		if err != nil {
			return nil, err
		}
		signed, err := verify.ParseSignedRoot(root.Signed)
		if err != nil {
			return nil, err
		}
		ends[i] = signed.Checkpoint
	}
	fromSealers := func() error {
		return askSealers(a, &wire.RootRequest{Epoch: newSize - 1, OldSize: oldSize, NewSize: newSize}, func(reply *wire.RootReply) error {
			proof = reply.Consistency
			return verify.CheckConsistency(ends[0], ends[1], proof)
		})
	}
	fromVolumes := func() (err error) {
		if proof, err = rootlog.ProveConsistency(oldSize, newSize, a.storedLog(oldSize-1)); err != nil {
			return err
		}
		return verify.CheckConsistency(ends[0], ends[1], proof)
	}
	first, second := fromSealers, fromVolumes
	if !a.InService() {
		first, second = second, first
	}
	if err = first(); err != nil {
		if again := second(); again != nil {
			return nil, errOfSealers(errors.Join(err, again), newSize-1)
		}
	}
	return proof, nil
}

// storedLog reads the root log's hashes from the stored roots. An epoch's shows the subtrees that end with it, and
// those to the left of it. So a proof from the size after an epoch needs no root that is older.
func (a *Archive) storedLog(from uint64) tlog.HashReader {
	return tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			level, n := tlog.SplitStoredHashIndex(index)
			signed, err := a.storedRoot(max(from, uint64(n+1)<<level-1))
			if err != nil {
				return nil, err
			}
			tail := rootlog.NewTail(1)
			tail.Add(signed)
			one, err := tail.ReadHashes([]int64{index})
			if err != nil {
				return nil, err
			}
			hashes = append(hashes, one...)
		}
		return hashes, nil
	})
}
