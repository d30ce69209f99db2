package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// KeepHistory has the history of some prefixes kept, each in its era, and returns them with their first epochs (H4).
//
// It closes them to writes, and calls prove with those that are not kept already and an epoch after which they
// cannot change. If that fails, it opens them again. After a crash they stay closed until the call is repeated.
// An error names those that are kept all the same.
func (o *Operator) KeepHistory(
	ctx context.Context, c *client.Client, prefixes kept.Prefixes, prove func(closed kept.Prefixes, epoch uint64) error,
) (kept.Prefixes, error) {
	done, err := o.keepHistory(ctx, c, prefixes, prove)
	if err == nil {
		return done, nil
	}
	ctx = context.WithoutCancel(ctx)
	all, stuck := o.histories(ctx, prefixes)
	if stuck == nil {
		stuck = o.end(ctx, all, wire.OpenPrefix)
	}
	if stuck != nil {
		return nil, fmt.Errorf("%w\nand a prefix may be kept already, or take no writes until this is run again: %s", err, stuck.Error())
	}
	for _, h := range all {
		if h.IsKept() {
			err = fmt.Errorf("%w\nbut every version under %q is now kept for ever; run this again for that prefix, so that the configs list it", err, h.Prefix.Prefix)
		}
	}
	return nil, err
}

func (o *Operator) keepHistory(
	ctx context.Context, c *client.Client, prefixes kept.Prefixes, prove func(kept.Prefixes, uint64) error,
) (kept.Prefixes, error) {
	if err := o.closeAndKeep(ctx, c, prefixes, prove); err != nil {
		return nil, err
	}
	all, err := o.histories(ctx, prefixes)
	if err != nil {
		return nil, err
	}
	var done kept.Prefixes
	var last uint64
	for _, h := range all {
		done, last = append(done, h.Prefix), max(last, h.From)
	}
	return done, awaitEpoch(ctx, c, last)
}

func (o *Operator) closeAndKeep(
	ctx context.Context, c *client.Client, prefixes kept.Prefixes, prove func(kept.Prefixes, uint64) error,
) error {
	for _, p := range prefixes {
		if _, err := o.Amend(ctx, wire.Amendment{History: &wire.HistoryChange{Prefix: p.Prefix, Era: p.Era}}); err != nil {
			return err
		}
	}
	all, err := o.histories(ctx, prefixes)
	if err != nil {
		return err
	} else if len(all) < len(prefixes) {
		return errors.New("another operator has opened a prefix meanwhile: try again")
	}
	var closed kept.Prefixes
	var still uint64
	for _, h := range all {
		if !h.IsKept() {
			closed, still = append(closed, h.Prefix), max(still, h.Still)
		}
	}
	if err := awaitEpoch(ctx, c, still); err != nil {
		return err
	} else if err := prove(closed, still); err != nil {
		return err
	}
	return o.end(ctx, all, wire.KeepPrefix)
}

func (o *Operator) end(ctx context.Context, all wire.Histories, action wire.HistoryAction) error {
	for _, h := range all {
		if h.IsKept() {
			continue
		}
		change := &wire.HistoryChange{Action: action, Prefix: h.Prefix.Prefix, Closed: h.Closed}
		if _, err := o.Amend(ctx, wire.Amendment{History: change}); err != nil {
			return err
		}
	}
	return nil
}

// histories returns the sealers' records of those of the prefixes that have one.
func (o *Operator) histories(ctx context.Context, prefixes kept.Prefixes) (found wire.Histories, _ error) {
	roster, err := o.Roster(ctx, 0)
	if err != nil {
		return nil, err
	}
	for _, p := range prefixes {
		if i := roster.Histories.Index(p.Prefix); i >= 0 {
			found = append(found, roster.Histories[i])
		}
	}
	return found, nil
}

// awaitEpoch returns once an epoch is sealed. It fails when the latest root has grown stale.
func awaitEpoch(ctx context.Context, c *client.Client, epoch uint64) error {
	for {
		latest, err := c.Root(ctx)
		if err != nil || latest.Epoch >= epoch {
			return err
		}
		wait.For(ctx, roundPause)
	}
}
