package archivist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file adds one epoch to a volume, after three checks (R18). The shards' top openings fit the signed
// root. Each changed page list moves its shard's commitment to the sealed one. And each changed page, as
// the volume now has it, has the digest in that list.

// shardBytes is about the memory that pulling one shard takes, and maxShardsAtOnce hides the round trips.
const shardBytes, maxShardsAtOnce = 4 * wire.PullBytes, 32

// A puller adds a run of epochs to one volume. It is not safe for concurrent use.
type puller struct {
	*Archive
	keys   wire.KeyRange
	epoch  uint64         // the next to add
	writer *volume.Writer // nil until a new volume's first shards are known

	last   []wire.SealedShard // of the epoch before, in key order
	slices map[uint32]*commitment.Slice
	// changes has what earlier attempts at the epoch have done.
	changes map[uint32]*change
	sealed  *sealed // what they were told, or nil
	// resumed says that the last process may have left rows of the epoch.
	resumed bool

	// The epoch is added without a shard that failed if spares, unless nil, says so. Its records are then
	// copied afresh at a later epoch. A copy is left for later once the registry has reached copyUntil, by byHold.
	spares    func(*change) bool
	copyUntil uint64
	// mends has it seek the shards that this archive's other volumes lack.
	mends bool
	// inArrears, unless nil, says which keys are not to be asked for. The others' holders then get little patience.
	inArrears func(lo, hi []byte) bool
	// late, unless nil, has it add the shards with such keys to an epoch that lacks them.
	late func(lo, hi []byte) bool
	// firstTry is when the epoch's shards were first asked for, and thisTry when they last were.
	firstTry, thisTry time.Time
	// weighAtBytes is the size of its volume at which the follower next compares that with the live records.
	weighAtBytes int64
	// lacked has the changes that the last epoch was added without.
	lacked []*change
}

// errLater means that a copy has had its time, or has no source.
var errLater = errors.New("its copy is left for a later epoch")

// A change takes a shard to its cut at the epoch.
type change struct {
	*wire.SealedShard
	sources []wire.Peer
	slice   *commitment.Slice
	// before is the shard that had its first key in the last epoch, and older the list that it had.
	// They are nil if there was none, or if it was lacked. The change is then a copy.
	before    *wire.SealedShard
	older     *volume.List
	wasLacked bool

	// delta, unless nil, came from the lister together with those of other shards.
	delta          *wire.Delta
	list           *volume.List // nil until it has passed its check
	lister         wire.Peer
	begun, checked bool // the volume has some of its rows, or the right ones
	err            error
}

// A shardError says which shard kept an epoch from being added.
type shardError struct {
	shard *wire.SealedShard
	error
}

func (e shardError) Error() string { return fmt.Sprintf("shard %d: %v", e.shard.Shard, e.error) }
func (e shardError) Unwrap() error { return e.error }

// newPuller returns a puller whose volume is to start at an epoch.
func (a *Archive) newPuller(epoch uint64) *puller {
	keys := a.directory.Load().Find(a.cfg.Self).Keys
	return &puller{Archive: a, keys: keys, epoch: epoch, copyUntil: wire.NoEpoch, slices: map[uint32]*commitment.Slice{}}
}

// pullerAt returns a puller for an epoch, which goes on with the volume that ends before it if there is a sound one.
func (a *Archive) pullerAt(epoch uint64) (*puller, error) {
	p := a.newPuller(epoch)
	for _, v := range slices.Backward(a.library.All()) {
		if has := v.Epochs(); has.End != epoch || has.First == epoch || v.Doomed() || v.BeingWritten() {
			continue
		}
		writer, last, err := v.Extend()
		if err == nil {
			p.writer, p.last, p.resumed = writer, last, true
			break
		} else if !errors.Is(err, volume.ErrDamaged) {
			return nil, err
		}
	}
	return p, nil
}

// close may be called on a nil puller.
func (p *puller) close() {
	if p != nil && p.writer != nil {
		if err := p.writer.Close(); err != nil {
			p.cfg.Log.Warn("a volume was not closed cleanly, so the next start will open it", "err", err)
		}
	}
}

// pull adds the next epoch. After an error it may be called again, and keeps what it has checked.
func (p *puller) pull(ctx context.Context) error {
	if err := p.library.Room(); err != nil {
		return err
	}
	sealedAt := p.sealedAt
	if p.late != nil {
		sealedAt = p.toldAt
	}
	s, err := sealedAt(p.epoch, p.keys)
	if (errors.Is(err, errGone) || errors.Is(err, errUntold)) && p.sealed != nil {
		s = p.sealed // What has been copied is worth keeping.
	} else if err != nil {
		return err
	}
	if p.thisTry = time.Now(); p.sealed == nil {
		p.firstTry = p.thisTry
	}
	if p.sealed = s; p.writer == nil {
		if err := p.cfg.Fits(len(s.shards)); err != nil && p.end() == 0 {
			p.cfg.Fail(err)
			return err
		} else if err != nil { // One that has begun goes on, since a stop would leave a gap.
			p.cfg.Log.Error("this archive may pass its memory budget", "err", err)
		}
		if p.writer, err = p.library.Create(p.epoch); err != nil {
			return err
		}
	}
	changes, err := p.changesTo(s)
	if err == nil {
		err = p.fetchAll(ctx, changes)
	}
	if err != nil {
		return err
	}
	var lacked []*change
	lists := make(map[uint32]*volume.List, len(changes))
	for _, c := range changes {
		switch lists[c.Shard] = nil; {
		case c.err == nil:
			lists[c.Shard], p.slices[c.Shard] = c.list, c.slice
		case errors.Is(c.err, errArrears) || errors.Is(c.err, errLater) && p.late == nil || p.spares != nil && p.spares(c):
			lacked = append(lacked, c)
		default:
			for i := 0; i < len(s.tellers) && c.list == nil; i++ {
				p.peers.failed.note(s.tellers[i])
			}
			return shardError{c.SealedShard, c.err}
		}
	}
	if err := p.writer.Commit(s.root.Bytes(), s.shards, lists); err != nil {
		return err
	}
	if i := slices.IndexFunc(lacked, func(c *change) bool { return !c.wasLacked }); i >= 0 {
		p.cfg.Log.Warn("going on without some shards", "epoch", p.epoch, "shards", len(lacked), "first", lacked[i].Shard, "err", lacked[i].err)
	}
	p.epoch, p.last, p.lacked, p.changes, p.sealed, p.resumed = p.epoch+1, s.shards, lacked, nil, nil, false
	p.storedEpochs.Add(1)
	return nil
}

// changesTo returns a change for each shard that is not as it was in the last epoch.
func (p *puller) changesTo(s *sealed) (changes []*change, _ error) {
	if p.changes == nil {
		p.changes = map[uint32]*change{}
	}
	for i := range s.shards {
		shard := &s.shards[i]
		if p.late != nil {
			if !p.late(shard.Lo, shard.Hi) {
				continue
			} else if lacks, err := p.writer.Lacks(p.epoch, shard.Shard); err != nil {
				return nil, err
			} else if !lacks {
				continue
			}
		}
		c := &change{SealedShard: shard, slice: p.slices[shard.Shard]}
		if at := sort.Search(len(p.last), func(i int) bool { return page.Below(shard.Lo, p.last[i].Hi) }); at < len(p.last) && p.last[at].Covers(shard.Lo) {
			if c.older = p.writer.LastList(p.last[at].Shard); c.older != nil {
				c.before = &p.last[at]
			}
			c.wasLacked = c.older == nil
		}
		if c.continues() && c.before.Data == shard.Data && c.older.HasRange(shard) {
			if p.late == nil {
				continue
			}
			c.list = c.older
		}
		if earlier := p.changes[shard.Shard]; earlier != nil {
			if c.slice, c.begun = earlier.slice, earlier.begun; earlier.Data == shard.Data && earlier.list != nil && earlier.list.HasRange(shard) {
				c.list, c.lister, c.checked = earlier.list, earlier.lister, earlier.checked
			}
		}
		c.sources = p.sourcesOf(shard)
		changes, p.changes[shard.Shard] = append(changes, c), c
	}
	return changes, nil
}

// continues reports whether the last epoch had the shard too.
func (c *change) continues() bool { return c.before != nil && c.before.Shard == c.Shard }

// sourcesOf returns whom to ask for a cut. The nodes are spared an epoch that a sound volume has.
func (p *puller) sourcesOf(shard *wire.SealedShard) []wire.Peer {
	if p.late == nil && p.sound(p.epoch) != nil {
		return p.archivesWith(page.MaxKey(shard.Lo, p.keys.Lo), p.epoch)
	}
	return p.holdersOf(shard, p.epoch, p.keys)
}

// holdersOf returns the backups, the other holders, the primary, and the archives.
func (a *Archive) holdersOf(shard *wire.SealedShard, epoch uint64, keys wire.KeyRange) []wire.Peer {
	backups := slices.DeleteFunc(slices.Clone(shard.Members), func(p wire.Peer) bool { return p == shard.Primary })
	first := a.cfg.Self.Number() % max(1, len(backups))
	all := slices.Concat(backups[first:], backups[:first], shard.Learners, shard.Leaving)
	if shard.Primary != 0 {
		all = append(all, shard.Primary)
	}
	return append(all, a.archivesWith(page.MaxKey(shard.Lo, keys.Lo), epoch)...)
}

// fetchAll tries each change, and gives it its err. It returns only an error that is this archive's own.
func (p *puller) fetchAll(ctx context.Context, changes []*change) error {
	group, ctx := errgroup.WithContext(ctx)
	atOnce := int(min(max(2, p.cfg.MemoryBytes/16*pullsShare/shardBytes), maxShardsAtOnce))
	group.SetLimit(atOnce)
	p.withDeltas(ctx, changes, atOnce, func(c *change) {
		group.Go(func() error {
			c.err, c.delta = p.fetch(ctx, c), nil
			if _, isPeers := errors.AsType[unsupplied](c.err); c.err != nil && !isPeers && !errors.Is(c.err, errLater) && !errors.Is(c.err, errArrears) {
				return fmt.Errorf("shard %d: %w", c.Shard, c.err)
			}
			return nil
		})
	})
	return group.Wait()
}

func (p *puller) fetch(ctx context.Context, c *change) error {
	if c.checked {
		return nil
	} else if p.inArrears != nil && p.inArrears(c.Lo, c.Hi) {
		return errArrears
	}
	if v := p.sound(p.epoch); v != nil && !p.mends && p.late == nil {
		if lacks, err := v.Lacks(p.epoch, c.Shard); err != nil || lacks {
			c.wasLacked = true
			return cmp.Or(err, errLater)
		}
	}
	if err := p.mayGoOn(ctx, c); err != nil {
		return err
	}
	if err := p.fetchList(c); err != nil {
		return err
	}
	return p.fetchRows(ctx, c)
}

// mayGoOn returns why work on c must stop, or nil.
func (p *puller) mayGoOn(ctx context.Context, c *change) error {
	if d := p.directory.Load(); c.before == nil && p.byHold(d, d.Epoch) >= p.copyUntil {
		return own(cmp.Or(ctx.Err(), errLater))
	}
	return own(ctx.Err())
}

// askOf is ask. If the request is small and the follower waits for it, no peer gets longer for having failed, nor a second chance in one try.
func askOf[T wire.Message](p *puller, to wire.Peer, request wire.Message, small bool) (none T, _ error) {
	if !small || p.inArrears == nil || to == p.cfg.Self {
		return ask[T](p.Archive, to, request)
	} else if !p.peers.slow.since(to, p.thisTry).IsZero() {
		return none, errSilent
	}
	return askWithin[T](p.Archive, to, request, true)
}

func (p *puller) pullOf(c *change, withBase bool) wire.Pull {
	pull := wire.Pull{Shard: c.Shard, Cut: wire.Mark{Seq: c.Cut.Seq, Epoch: p.epoch}}
	if withBase {
		pull.Base = &wire.Mark{Seq: c.before.Cut.Seq, Epoch: p.epoch - 1}
	}
	return pull
}

func (p *puller) fetchList(c *change) (err error) {
	if c.list != nil {
		return nil
	}
	if c.slice == nil {
		if c.slice, err = p.cfg.Keys.Slice(c.Shard); err != nil {
			return own(err)
		}
	}
	if p.takeEdits(c) {
		return nil
	}
	err = p.firstOf(c.sources, func(peer wire.Peer) (err error) {
		c.lister = peer
		// The base's seq may have come from an archive, and nothing vouches for it.
		if c.list, err = p.listFrom(peer, c, c.continues()); errors.Is(err, errBadReply) && c.continues() {
			c.list, err = p.listFrom(peer, c, false)
		}
		return err
	})
	return err
}

// listFrom returns a peer's page list, if that gives the sealed commitment.
func (p *puller) listFrom(peer wire.Peer, c *change, withBase bool) (list *volume.List, err error) {
	request := &wire.PagesRequest{Pull: p.pullOf(c, withBase)}
	var pages []wire.PageInfo
	reply := &wire.PageEdits{More: true}
	for reply.More {
		if reply, err = askOf[*wire.PageEdits](p, peer, request, true); err != nil {
			return nil, err
		}
		pages = append(pages, reply.Pages...)
		if reply.More && len(reply.Pages) == 0 || len(pages) > p.params.Slots() || !reply.Whole && request.Base == nil {
			return nil, errBadReply
		}
		request = &wire.PagesRequest{Pull: p.pullOf(c, false), Skip: uint32(len(pages))}
	}
	if reply.Whole {
		list, err = volume.NewList(p.params.Shape, c.SealedShard, pages)
	} else {
		list, err = c.older.With(p.params.Shape, c.SealedShard, pages)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadReply, err)
	}
	if err := c.checkList(list); err != nil {
		return nil, err
	}
	return list, nil
}

// moveTo returns how the shard's commitment comes to be that of a list.
func (c *change) moveTo(list *volume.List) commitment.Move {
	move := commitment.Move{Slice: c.slice, To: list.Values}
	if c.continues() {
		move.Data, move.From = c.before.Data, c.older.Values
	}
	return move
}

// checkList returns nil if list gives the sealed commitment.
func (c *change) checkList(list *volume.List) error {
	data, err := commitment.MoveData([]commitment.Move{c.moveTo(list)})
	if err != nil {
		return own(err)
	} else if data[0] != c.Data {
		return fmt.Errorf("%w: the page list gives another commitment", errBadReply)
	}
	return nil
}
