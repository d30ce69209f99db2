package chronicler

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file checks all of the chronicle after each start and then again and again,
// and fetches from other sealers what it lacks.
//
// Something is lost only when every sealer has said that it does not have it. A call
// or a read that fails says nothing, and leaves this sealer waiting.

const (
	// One round checks at most maxBlocksChecked blocks of roots, and stops at the first
	// that it fetches for. It reads or fetches at most maxTablesFilled tables.
	maxBlocksChecked = 16
	maxTablesFilled  = 16
	// backfillPause follows a round that left nothing to do at once. Each such round
	// scrubs one table and one block, and a pass over the blocks takes at least minScrubPass.
	backfillPause = time.Second
	minScrubPass  = 10 * time.Second
)

type backfilling struct {
	filling    bool // a round, or the sync that ends it, is under way
	backfillAt time.Duration
	survey     survey // belongs to the round
	// stock is what the last round found, once that is durable. Until then it is unsynced.
	stock    stock
	unsynced *stock
}

// A stock says what the chronicle holds.
type stock struct {
	// surveyed says that everything before end has been looked at.
	surveyed bool
	end      uint64
	lack     wire.Lack
	lost     int  // the roots and tables that no sealer has
	more     bool // another round should follow at once
}

// A survey is what the rounds have learnt.
type survey struct {
	checked uint64         // the first epoch that this boot has not checked
	gaps    map[uint64]gap // by block
	// Blocks with gaps are tried again in turn, and all blocks and tables are scrubbed in turn.
	retryBlock, scrubBlock, scrubTable uint64
	scrubAt                            time.Duration
	unheld                             []uint64 // the tables that nobody had in the last round
}

// A gap is what remains missing from a block of roots.
type gap struct {
	lack wire.Lack
	lost int
}

// A round is one job of the backfill.
type round struct {
	*Chronicler
	state *ledger.State
	// Epochs from due on may still have their signatures on the way.
	due    uint64
	peers  []wire.Peer
	failed []wire.Peer // those that did not answer, and are not asked again
	found  stock
}

// Backfill starts a round with the other sealers, if it is time for one.
func (c *Chronicler) Backfill(others []wire.Peer) {
	now := c.env.Now()
	if c.filling || c.chronicled == nil || c.chronicled.Epoch < c.followedFrom || now < c.backfillAt && c.stock.end >= c.followedFrom {
		return
	}
	c.filling = true
	end := c.chronicled.Epoch
	r := &round{Chronicler: c, state: c.chronicled, due: max(c.followedFrom, end-min(end, signing.Epochs))}
	// The rotation is random, so that a dead sealer is not always first.
	for i, first := 0, c.env.Rand().Uint64()>>1; i < len(others); i++ {
		r.peers = append(r.peers, others[(first+uint64(i))%uint64(len(others))])
	}
	var err error
	c.env.Go(machine.Urgent, func() { err = r.run(now) }, func() {
		if err != nil {
			c.env.Fail(fmt.Errorf("sealer chronicle: %w", err))
			return
		}
		assert.That(c.unsynced == nil, "one round of backfill runs at a time")
		c.unsynced = &r.found
	})
}

// takeStock ends a round whose writes are durable.
func (c *Chronicler) takeStock(found *stock) {
	assert.That(c.filling, "a round of backfill lasts until its writes are durable")
	if found.lost > c.stock.lost {
		c.env.Log().Error("some old roots or shard tables are damaged or missing on every sealer", "count", found.lost)
	}
	if c.stock, c.filling, c.backfillAt = *found, false, c.env.Now(); !found.more {
		c.backfillAt += backfillPause
	}
}

// run does the round's work. Its errors mean that the disk does not keep what is written.
func (r *round) run(now time.Duration) error {
	if err := r.roots.CheckNames(); err != nil {
		return err
	}
	v := &r.survey
	blocks := slices.DeleteFunc(r.roots.Doubts(), func(block uint64) bool { return block >= v.checked/chronicle.BlockEpochs })
	blocks = append(blocks[:min(len(blocks), maxBlocksChecked)], r.nextToRetry()...)
	if !r.stock.more {
		blocks = append(blocks, r.scrub(now)...)
	}
	for _, block := range slices.Compact(slices.Sorted(slices.Values(blocks))) {
		if _, err := r.fillBlock(block); err != nil {
			return err
		}
	}
	if err := r.advance(); err != nil {
		return err
	}
	r.found.surveyed, r.found.end = v.checked >= r.due, r.state.Epoch
	r.found.more = r.found.more || !r.found.surveyed
	for _, block := range slices.Sorted(maps.Keys(v.gaps)) {
		r.found.lack = r.found.lack.And(v.gaps[block].lack)
		r.found.lost += v.gaps[block].lost
	}
	return r.fillTables()
}

// advance checks the epochs that this boot has not yet seen whole or known to be lacking.
func (r *round) advance() error {
	for range maxBlocksChecked {
		block := r.survey.checked / chronicle.BlockEpochs
		fetched, err := r.fillBlock(block)
		if err != nil {
			return err
		}
		if r.survey.checked = min(r.blockAfter(block)*chronicle.BlockEpochs, r.due); fetched || r.survey.checked == r.due {
			break
		}
	}
	return nil
}

// nextToRetry returns the next block that lacks roots which somebody may have, if there is one.
func (r *round) nextToRetry() []uint64 {
	v := &r.survey
	open := slices.DeleteFunc(slices.Sorted(maps.Keys(v.gaps)), func(block uint64) bool { return v.gaps[block].lack.What == "" })
	if len(open) == 0 {
		return nil
	}
	i, _ := slices.BinarySearch(open, v.retryBlock)
	v.retryBlock = open[i%len(open)] + 1
	return []uint64{v.retryBlock - 1}
}

// scrub checks the next table, and returns the next block to check, if one is due.
func (r *round) scrub(now time.Duration) []uint64 {
	v, tables := &r.survey, chronicle.Wanted(r.state)
	i, _ := slices.BinarySearch(tables, v.scrubTable)
	r.tables.Scrub(tables[i%len(tables)])
	v.scrubTable = tables[i%len(tables)] + 1
	// The block that checked lies in is read in every round.
	if v.scrubBlock >= v.checked/chronicle.BlockEpochs {
		if now >= v.scrubAt {
			v.scrubBlock, v.scrubAt = 0, now+minScrubPass
			r.roots.Uncache()
		}
		return nil
	}
	block := v.scrubBlock
	v.scrubBlock = r.blockAfter(block)
	return []uint64{block}
}

// blockAfter passes over the epochs that are lost. Each run of those ends with a block.
func (r *round) blockAfter(block uint64) uint64 {
	return r.roots.Lost().Skip((block+1)*chronicle.BlockEpochs) / chronicle.BlockEpochs
}

// call asks a peer, unless it has already failed to answer in this round.
func (r *round) call(p wire.Peer, request wire.Message) (wire.Message, error) {
	if slices.Contains(r.failed, p) {
		return nil, wire.Failf(wire.Unavailable, "%v does not answer", p)
	}
	reply, err := r.env.Call(p, request)
	if _, answered := errors.AsType[*wire.Failure](err); err != nil && !answered {
		r.failed = append(r.failed, p)
	}
	return reply, err
}

// fillTables checks or fetches the tables that are not known to be intact, newest first.
func (r *round) fillTables() error {
	var unheld []uint64
	filled := 0
	for _, epoch := range slices.Backward(r.tables.Missing(r.state)) {
		what := fmt.Sprintf("it lacks the shard table of epoch %d", epoch)
		if filled == maxTablesFilled {
			r.found.lack, r.found.more = r.found.lack.And(wire.Lack{What: what}), true
			break
		}
		held, sources, err := r.fillTable(epoch)
		switch {
		case err != nil:
			return err
		case held:
			filled++
		case len(sources) > 0:
			r.found.lack = r.found.lack.And(wire.Lacking(what, sources))
		default:
			// The others may only be an epoch ahead, and have dropped it from their windows.
			if unheld = append(unheld, epoch); slices.Contains(r.survey.unheld, epoch) {
				r.found.lost++
			}
		}
	}
	r.survey.unheld = unheld
	return nil
}

// fillTable reports whether it could find or fetch a table, and otherwise who may yet have it.
func (r *round) fillTable(epoch uint64) (held bool, sources []wire.Peer, _ error) {
	if err := r.tables.Check(epoch); err == nil {
		return true, nil, nil
	} else if errors.Is(err, chronicle.ErrUnread) {
		sources = append(sources, r.self)
	}
	for _, p := range r.peers {
		reply, err := wire.As[*wire.TableReply](r.call(p, &wire.TableRequest{Epoch: epoch}))
		if err == nil {
			if err = r.tables.PutFile(epoch, reply.File); !errors.Is(err, chronicle.ErrMissing) {
				return true, nil, err
			}
		}
		if !failed(err, wire.NotHeld) {
			sources = append(sources, p)
		}
	}
	return false, sources, nil
}

func failed(err error, code wire.FailureCode) bool {
	failure, ok := errors.AsType[*wire.Failure](err)
	return ok && failure.Code == code
}
