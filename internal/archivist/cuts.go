package archivist

import (
	"bytes"
	"cmp"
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

// This file finds out which shards an epoch had, and answers the archives that pull from this one.

// errGone means that an epoch has left the window, and that no archive gave it.
var errGone = errors.New("the epoch has left the window")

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

// sealedAt returns an epoch's shards from this archive's own volumes, the sealers, or else other archives.
func (a *Archive) sealedAt(epoch uint64, keys wire.KeyRange) (*sealed, error) {
	s, d := new(sealed), a.directory.Load()
	if epoch >= d.WindowStart && a.sound(epoch) == nil {
		err := askSealers(a, &wire.CutsRequest{Epoch: epoch, Keys: keys}, func(reply *wire.Cuts) error {
			*s = sealed{}
			done, err := a.extend(s, reply, epoch, keys)
			if err == nil && !done {
				return errBadReply
			}
			a.cfg.Learn(reply.Peers)
			return err
		})
		if !someSaid(err, wire.TooOld) {
			return s, err
		}
	}
	s, err := a.archivedAt(epoch, keys, a.sound(epoch) != nil)
	if err != nil && a.sound(epoch) == nil {
		err = fmt.Errorf("%w: %w", errGone, err)
	}
	return s, err
}

// archivedAt gathers an epoch's shards from the archives, with this one first if it counts.
func (a *Archive) archivedAt(epoch uint64, keys wire.KeyRange, withSelf bool) (*sealed, error) {
	s := new(sealed)
	for rest, done := keys, false; !done; rest.Lo = s.shards[len(s.shards)-1].Hi {
		err := a.firstOf(a.archivesWith(rest.Lo, epoch, withSelf), func(peer wire.Peer) error {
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

func (a *Archive) archivesWith(key []byte, epoch uint64, withSelf bool) (all []wire.Peer) {
	if withSelf {
		all = append(all, a.cfg.Self)
	}
	if d := a.directory.Load(); d != nil {
		for _, p := range d.Keeping(key, epoch) {
			if p.ID != a.cfg.Self {
				all = append(all, p.ID)
			}
		}
	}
	return all
}

// sound returns a volume that has an epoch and is not known to be damaged, or nil.
func (a *Archive) sound(epoch uint64) *volume.Volume {
	if v := a.shelf.Find(epoch, epoch); v != nil && !v.Damaged() {
		return v
	}
	return nil
}

// Answer serves another archive's requests for what this one has on its disk. That one checks the replies.
func (a *Archive) Answer(request wire.Message) (wire.Message, error) {
	switch r := request.(type) {
	case *wire.CutsRequest:
		return a.answerCuts(r)
	case *wire.PagesRequest:
		return a.answerPages(r)
	case *wire.RecordsRequest:
		v, shard, err := a.stored(r.Cut.Epoch, r.Shard)
		if err == nil {
			err = r.Validate(shard.Lo, shard.Hi)
		}
		if err != nil {
			return nil, err
		}
		if r.Base != nil && r.Base.Epoch >= r.Cut.Epoch {
			return nil, wire.Failf(wire.Invalid, "the base is not before the cut")
		} else if r.Base != nil {
			v = cmp.Or(a.shelf.Find(r.Base.Epoch, r.Cut.Epoch), v) // A volume's first epoch has no deletions.
		}
		return v.Records(r)
	}
	return nil, wire.Failf(wire.Invalid, "an archive does not answer a %T", request)
}

func (a *Archive) layoutAt(epoch uint64) (*volume.Volume, []wire.SealedShard, error) {
	v := a.shelf.Find(epoch, epoch)
	if v == nil {
		return nil, nil, wire.Failf(wire.NotHeld, "%v lacks epoch %d", a.cfg.Self, epoch)
	}
	layout, err := v.Layout(epoch)
	return v, layout, err
}

// stored returns a shard's number and range at an epoch, and the volume that has it.
func (a *Archive) stored(epoch uint64, shard uint32) (*volume.Volume, *wire.SealedShard, error) {
	v, layout, err := a.layoutAt(epoch)
	if err != nil {
		return nil, nil, err
	}
	if i := slices.IndexFunc(layout, func(s wire.SealedShard) bool { return s.Shard == shard }); i >= 0 {
		if lacks, err := v.Lacks(epoch, shard); err != nil || !lacks {
			return v, &layout[i], err
		}
	}
	return nil, nil, wire.Failf(wire.NotHeld, "%v lacks shard %d at epoch %d", a.cfg.Self, shard, epoch)
}

func (a *Archive) answerCuts(r *wire.CutsRequest) (wire.Message, error) {
	v, layout, err := a.layoutAt(r.Epoch)
	if err != nil {
		return nil, err
	}
	reply := &wire.Cuts{Shards: slices.DeleteFunc(layout, func(s wire.SealedShard) bool { return !r.Keys.Overlaps(s.Lo, s.Hi) })}
	if len(reply.Shards) == 0 || !reply.Shards[0].Covers(r.Keys.Lo) {
		return nil, wire.Failf(wire.NotHeld, "%v lacks those keys", a.cfg.Self)
	}
	if reply.SignedRoot, err = v.SignedRoot(r.Epoch); err != nil {
		return nil, err
	}
	return reply, v.Fill(r.Epoch, reply.Shards)
}

func (a *Archive) answerPages(r *wire.PagesRequest) (wire.Message, error) {
	listAt := func(epoch uint64) (*volume.List, error) {
		v, shard, err := a.stored(epoch, r.Shard)
		if err != nil {
			return nil, err
		}
		one := []wire.SealedShard{*shard}
		if err := v.Fill(epoch, one); err != nil {
			return nil, err
		}
		return a.list(&cut{SealedShard: one[0], epoch: epoch, volume: v})
	}
	list, err := listAt(r.Cut.Epoch)
	if err != nil {
		return nil, err
	}
	if r.Base != nil {
		if base, err := listAt(r.Base.Epoch); err == nil {
			return wire.EditsOf(list, r.Skip, list.EditsSince(base), true), nil
		}
	}
	return wire.EditsOf(list, r.Skip, nil, false), nil
}
