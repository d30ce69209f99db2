package archivist

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file finds the cut that answers a read, or the refusal. As on a node (R15), its top opening is checked against the signed root.

// A cut is one shard at one epoch.
type cut struct {
	wire.SealedShard
	epoch  uint64
	volume *volume.Volume
	store  epochStore
}

// An epochStore is a volume's index, or a replay of its objects.
type epochStore interface {
	volume.Source
	List(epoch uint64, shard *wire.SealedShard) (*volume.List, error)
	Page(epoch uint64, l *volume.List, i int) (*page.Page, error)
	EachValue(epoch uint64, records []page.Record, yield func(value []byte) bool) error
}

type cutName struct {
	volume *volume.Volume
	epoch  uint64
	shard  uint32
}

// cutOf returns the shard that had key at an epoch, or the refusal.
func (a *Archive) cutOf(epoch uint64, key []byte) (*cut, error) {
	return a.findCut(epoch, key, func(s wire.SealedShard) bool { return s.Covers(key) })
}

// numberedCut is cutOf for a shard's number.
func (a *Archive) numberedCut(epoch uint64, shard uint32) (*cut, error) {
	return a.findCut(epoch, nil, func(s wire.SealedShard) bool { return s.Shard == shard })
}

// findCut returns the wanted shard, with a top opening that has been checked. key is nil if it is wanted by its number.
func (a *Archive) findCut(epoch uint64, key []byte, wanted func(wire.SealedShard) bool) (*cut, error) {
	volumes := a.library.Having(epoch, epoch)
	if len(volumes) == 0 || !a.serves(epoch) {
		return nil, a.lacks(epoch, key)
	}
	var lacked *wire.SealedShard
	var refusal error
	for _, v := range volumes {
		c, err := a.cutIn(v, epoch, key, wanted)
		if without, ok := errors.AsType[shardError](err); ok {
			lacked = without.shard
		} else if refusal = err; err == nil {
			return c, nil
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	return nil, a.lacksShard(epoch, lacked.Shard, append([]byte{}, page.MaxKey(key, lacked.Lo)...))
}

// lacksShard is lacks for an epoch that was stored without a shard. Reports do not say which shards an archive
// lacks, so the others are asked. Otherwise those that lack the same one would refer to each other for ever.
func (a *Archive) lacksShard(epoch uint64, shard uint32, key []byte) error {
	d, question := a.directory.Load(), &wire.RecordsRequest{Pull: wire.Pull{Shard: shard, Cut: wire.Mark{Epoch: epoch}}}
	mayHave := func(p wire.PeerInfo) bool {
		if other := d.Find(p.ID); p.ID != a.cfg.Self && (!d.Up(other) || !other.Partial.Has(epoch)) {
			return true
		}
		_, err := ask[*wire.Records](a, p.ID, question)
		return !noneHolds(unsupplied{err})
	}
	if d == nil || epoch >= d.WindowStart || slices.ContainsFunc(d.Keeping(key, epoch), mayHave) {
		return a.lacks(epoch, key)
	}
	return a.gone(d, epoch, key)
}

// gone returns the refusal for a key that nobody has at an epoch.
func (a *Archive) gone(d *wire.Archives, epoch uint64, key []byte) error {
	refusal := httpwire.Errorf(httpwire.OutsideWindow, "epoch %d has expired, or lies in a gap of the archives", epoch)
	expired := a.expiredBefore.Load()
	refusal.Next = reads.LandingAfter(d, d.WindowStart, key, max(epoch+1, min(expired, d.WindowStart))-1)
	refusal.Next.Expiring = refusal.Next.Expiring || refusal.Next.Epoch <= expired
	return refusal
}

var errLacked = errors.New("the volume lacks its records")

// cutIn is findCut for one volume. If that lacks the shard's records, the error is a shardError.
func (a *Archive) cutIn(v *volume.Volume, epoch uint64, key []byte, wanted func(wire.SealedShard) bool) (*cut, error) {
	var permit line.Permit
	if err := permit.Enter(a.finding); err != nil {
		return nil, a.failed(err, epoch, key)
	}
	defer permit.Leave()
	c, err := a.cutFrom(v, v, epoch, key, wanted)
	// A damaged index may have missed the split that made the shard.
	if refusal, ok := errors.AsType[*httpwire.Error](err); ok && (refusal.Code == httpwire.Unavailable || refusal.Code == httpwire.NotFound) && v.Damaged() {
		if b := a.backups.last.Load(); b != nil && b.Trouble == wire.BucketSilent {
			return nil, err // The reads of sound volumes would wait behind this one.
		}
		if replay, err := v.Replay(epoch); err == nil {
			if c, err := a.cutFrom(v, replay, epoch, key, wanted); err == nil {
				return c, nil
			}
		}
	}
	return c, err
}

func (a *Archive) cutFrom(v *volume.Volume, from epochStore, epoch uint64, key []byte, wanted func(wire.SealedShard) bool) (*cut, error) {
	layout, err := from.Layout(epoch)
	if err != nil {
		return nil, a.failed(err, epoch, key)
	}
	i := slices.IndexFunc(layout, wanted)
	if i < 0 && len(layout[0].Lo) == 0 && len(layout[len(layout)-1].Hi) == 0 {
		return nil, httpwire.Errorf(httpwire.NotFound, "epoch %d has no such shard", epoch)
	} else if i < 0 {
		return nil, a.elsewhere(epoch, key, httpwire.NotHeld, "this archive does not keep that shard")
	}
	if lacks, err := from.Lacks(epoch, layout[i].Shard); err != nil {
		return nil, a.failed(err, epoch, key)
	} else if lacks {
		return nil, shardError{&layout[i], errLacked}
	}
	c, err := a.cuts.load(cutName{v, epoch, layout[i].Shard}, func() (*cut, int64, error) {
		const cutBytes = 1024
		one := []wire.SealedShard{layout[i]}
		one[0].Lo, one[0].Hi = bytes.Clone(one[0].Lo), bytes.Clone(one[0].Hi) // Let go of the layout.
		root, err := a.Root(epoch)
		if err == nil {
			err = from.Fill(epoch, one)
		}
		if err != nil {
			return nil, 0, err
		}
		if err := a.checkTops(root.Root, one); err != nil {
			return nil, 0, v.Condemn(err)
		}
		return &cut{one[0], epoch, v, from}, int64(cutBytes + len(one[0].Lo) + len(one[0].Hi)), nil
	})
	// The layout is not checked, and the cut may have come from the volume's other store.
	if err == nil && (!bytes.Equal(c.Lo, layout[i].Lo) || !bytes.Equal(c.Hi, layout[i].Hi)) {
		c, err = nil, v.Condemn(fmt.Errorf("it gives shard %d another range than epoch %d has", c.Shard, epoch))
	}
	return c, a.failed(err, epoch, key)
}

// lacks returns the refusal for an epoch that has expired, or at which no volume has key.
func (a *Archive) lacks(epoch uint64, key []byte) error {
	d := a.directory.Load()
	if err := a.leaseRefusal(); err != nil && a.library.Find(epoch) != nil && a.due().Has(epoch) {
		return a.failed(err, epoch, key)
	}
	expired, doubt := a.statedExpiry(epoch)
	switch unopened, why := a.unopened(); {
	case expired && a.due().Has(epoch) && (doubt != nil || d == nil):
		return httpwire.Errorf(httpwire.Unavailable, "epoch %d seems to have expired, and no sealer answers", epoch)
	case d == nil:
		return httpwire.Errorf(httpwire.Unavailable, "this archive lacks epoch %d, and no sealer has said who has it", epoch)
	case unopened.Has(epoch) && a.serves(epoch):
		return a.failed(why, epoch, key)
	case epoch > d.Epoch && epoch >= a.end():
		return httpwire.Errorf(httpwire.FutureEpoch, "this archive has yet to store epoch %d", epoch)
	case epoch >= d.WindowStart && epoch >= a.oldest.Load():
		return a.elsewhere(epoch, key, httpwire.NotHeld, "this archive lacks epoch %d, which the nodes may have", epoch)
	}
	refusal := a.elsewhere(epoch, key, httpwire.NotHeld, "this archive lacks epoch %d", epoch)
	if len(refusal.Nodes) == 0 || expired || epoch < a.expiredBefore.Load() && !d.Leased.Has(epoch) {
		return a.gone(d, epoch, key)
	}
	return refusal
}

// elsewhere returns a refusal that names the other archives which have key at an epoch.
func (a *Archive) elsewhere(epoch uint64, key []byte, code httpwire.Code, format string, args ...any) *httpwire.Error {
	refusal := httpwire.Errorf(code, format, args...)
	if d := a.directory.Load(); d != nil && key != nil {
		refusal.Nodes = slices.DeleteFunc(reads.ArchivesWith(d, key, epoch), func(n httpwire.Node) bool { return n.ID == a.cfg.Self })
	}
	return refusal
}

// failed returns the refusal for err, which may be nil.
func (a *Archive) failed(err error, epoch uint64, key []byte) error {
	if _, isRefusal := errors.AsType[*httpwire.Error](err); err == nil || isRefusal {
		return err
	} else if errors.Is(err, line.ErrBusy) {
		return a.elsewhere(epoch, key, httpwire.Overloaded, "%v", err)
	}
	return a.elsewhere(epoch, key, httpwire.Unavailable, "epoch %d: %v", epoch, err)
}

// inTurn runs work on a reader of c when a core is free, and returns the refusal for its error.
func (a *Archive) inTurn(c *cut, work func(*reader) error) error {
	var permit line.Permit
	defer permit.Leave()
	err := permit.Enter(a.turns)
	var r *reader
	if err == nil {
		r, err = a.newReader(c)
	}
	if err == nil {
		err = work(r)
	}
	return a.failed(err, c.epoch, append([]byte{}, c.Lo...))
}
