package archivist

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file finds out which shards an epoch had.

var (
	// errGone means that an epoch has left the window, and that no archive gave it.
	errGone = errors.New("the epoch has left the window")
	// errUntold means that an epoch is in the window, and that no sealer or archive gave its shards.
	errUntold = errors.New("nobody gives the epoch's table of shards")
)

// sealed is the shards that overlap some keys at an epoch, in key order, checked against its signed root.
type sealed struct {
	root   *verify.SignedRoot
	shards []wire.SealedShard
	// tellers are the archives that gave them. Only a page list shows that their data is true (condition 9).
	tellers []wire.Peer
}

// checkSigned checks an epoch's root as the sealers make it. It leaves nothing in it that no signature covers.
func (a *Archive) checkSigned(data []byte, epoch uint64) (*verify.SignedRoot, error) {
	key := a.key.Load()
	signed, err := key.CheckSignedRoot(data)
	if err != nil {
		return nil, err
	} else if signed.Epoch != epoch || signed.Checkpoint.Size != epoch+1 {
		return nil, fmt.Errorf("got the root of epoch %d in a log of %d, want epoch %d", signed.Epoch, signed.Checkpoint.Size, epoch)
	}
	if newer, err := key.Follow(signed.Successions); err == nil {
		a.key.CompareAndSwap(key, newer)
	}
	signed.Cosignatures = nil
	return signed, nil
}

func (a *Archive) checkTops(root verify.Root, shards []wire.SealedShard) error {
	point, err := scheme.Decompress(root)
	if err != nil {
		return err
	}
	tops := make([]commitment.SealedTop, len(shards))
	for i := range shards {
		s := &shards[i]
		tops[i] = commitment.SealedTop{Shard: s.Shard, Lo: s.Lo, Hi: s.Hi, Data: s.Data, Opening: commitment.Opening{A: s.TopA, B: s.TopB}}
	}
	return a.checker.CheckTops(point, tops)
}

// extend adds to s the shards of a reply, which go on from the key at. It reports whether s then reaches the end of keys.
func (a *Archive) extend(s *sealed, reply *wire.Cuts, epoch uint64, keys wire.KeyRange) (done bool, err error) {
	root, err := a.checkSigned(reply.SignedRoot, epoch)
	if err != nil {
		return false, fmt.Errorf("%w: %w", errBadReply, err)
	}
	shards := slices.Concat(s.shards, reply.Shards)
	if len(reply.Shards) == 0 || !shards[0].Covers(keys.Lo) {
		return false, errBadReply
	}
	numbers := map[uint32]bool{}
	for i := range shards {
		if sh := &shards[i]; numbers[sh.Shard] || !page.Below(sh.Lo, sh.Hi) || !keys.Overlaps(sh.Lo, sh.Hi) ||
			i > 0 && (len(sh.Lo) == 0 || !bytes.Equal(sh.Lo, shards[i-1].Hi)) {
			return false, errBadReply
		}
		numbers[shards[i].Shard] = true
	}
	if err := a.checkTops(root.Root, reply.Shards); err != nil {
		return false, fmt.Errorf("%w: %w", errBadReply, err)
	}
	s.root, s.shards = root, shards
	hi := shards[len(shards)-1].Hi
	return len(hi) == 0 || !page.Below(hi, keys.Hi), nil
}

// sealedAt returns an epoch's shards from this archive's sound volumes, the sealers, or else any archive.
func (a *Archive) sealedAt(epoch uint64, keys wire.KeyRange) (*sealed, error) {
	if a.sound(epoch) != nil {
		return a.archivedAt(epoch, keys)
	}
	return a.toldAt(epoch, keys)
}

// toldAt is sealedAt, but asks the sealers first, who name the holders.
func (a *Archive) toldAt(epoch uint64, keys wire.KeyRange) (*sealed, error) {
	s, d, why := new(sealed), a.directory.Load(), errGone
	if epoch >= d.WindowStart {
		err := askSealers(a, &wire.CutsRequest{Epoch: epoch, Keys: keys}, func(reply *wire.Cuts) error {
			*s = sealed{}
			done, err := a.extend(s, reply, epoch, keys)
			if err == nil && !done {
				return errBadReply
			}
			a.cfg.Learn(reply.Peers)
			return err
		})
		switch {
		case someSaid(err, wire.TooOld):
		case err == nil || epoch > d.Epoch:
			return s, err
		default:
			why = fmt.Errorf("%w: %w", errUntold, err)
		}
	}
	s, err := a.archivedAt(epoch, keys)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", why, err)
	}
	return s, nil
}

// archivedAt gathers an epoch's shards from the archives.
func (a *Archive) archivedAt(epoch uint64, keys wire.KeyRange) (*sealed, error) {
	s := new(sealed)
	for rest, done := keys, false; !done; rest.Lo = s.shards[len(s.shards)-1].Hi {
		err := a.firstOf(a.archivesWith(rest.Lo, epoch), func(peer wire.Peer) error {
			reply, err := ask[*wire.Cuts](a, peer, &wire.CutsRequest{Epoch: epoch, Keys: rest})
			if err == nil {
				done, err = a.extend(s, reply, epoch, keys)
				s.tellers = append(s.tellers, peer)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// archivesWith returns the archives that may have key at an epoch. This one comes first, even if its volume is damaged.
func (a *Archive) archivesWith(key []byte, epoch uint64) (all []wire.Peer) {
	if a.library.Find(epoch) != nil {
		all = append(all, a.cfg.Self)
	}
	if d := a.directory.Load(); d != nil {
		for _, p := range d.Keeping(key, epoch) {
			if p.ID != a.cfg.Self {
				all = append(all, p.ID)
			}
		}
		// The copy of a damaged volume may begin at an expired epoch, which no report lists. Another that is damaged may still have it.
		for i := range d.All {
			if other := &d.All[i]; other.ID != a.cfg.Self && other.Keys.Has(key) && d.Up(other) && other.DamagedVolumes > 0 &&
				!a.due().Has(epoch) && !slices.Contains(all, other.ID) {
				all = append(all, other.ID)
			}
		}
	}
	return all
}

// sound returns a volume that has an epoch and is not known to be damaged, or nil.
func (a *Archive) sound(epoch uint64) *volume.Volume {
	if v := a.library.Find(epoch); v != nil && !v.Damaged() {
		return v
	}
	return nil
}
