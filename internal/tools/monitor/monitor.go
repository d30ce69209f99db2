// Package monitor follows a registry's roots, and proves what changes among the
// keys under a prefix.
//
// No node says which records changed. A monitor holds the prefix's keys and value
// hashes, page by page. Each epoch it has every shard prove which pages differ,
// proves those afresh, and compares.
package monitor

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

// A Change is the new state of one key.
type Change struct {
	verify.Record      // only Key if Deleted; no Value if the monitor wants keys only
	Deleted       bool // it had a record, and has none now
}

// An Update takes a monitor from one epoch to a later one.
type Update struct {
	Since   uint64 // the epoch before, unless those between had left the proof window
	Signed  *verify.SignedRoot
	Changes []Change // all keys that differ between the two, in order
}

// A Monitor is not safe for concurrent use. After an error it is where it was.
type Monitor struct {
	// Client must have been made with State.Signed as its KnownRoot, if the
	// state comes from an earlier run. It then proves that the log has only grown.
	Client   *client.Client
	KeysOnly bool
	State    *State
}

// Start proves the monitor's records at the epoch that when names.
func (m *Monitor) Start(ctx context.Context, when ...client.ReadOption) error {
	signed, err := m.Client.Root(ctx, when...)
	if err != nil {
		return err
	}
	var pages []page
	if m.State.Watching {
		q := verify.Prefix(m.State.Prefix)
		if pages, err = m.scan(ctx, signed.Epoch, q.Start, q.End); err != nil {
			return err
		}
	}
	m.State.Signed, m.State.pages = signed, pages
	return nil
}

// Next moves to the next epoch, or to the latest if the next is no longer
// provable. If none is sealed within a few seconds, it returns client.ErrFutureEpoch.
func (m *Monitor) Next(ctx context.Context) (*Update, error) {
	next := m.State.Signed.Epoch + 1
	latest, err := m.Client.Root(ctx, client.MinEpoch(next))
	if err != nil {
		return nil, err
	}
	signed, err := m.Client.Root(ctx, client.AtEpoch(next))
	if err != nil {
		return nil, err
	}
	step, err := m.moveTo(ctx, signed)
	if errors.Is(err, client.ErrOutsideWindow) && latest.Epoch > next {
		return m.moveTo(ctx, latest)
	}
	return step, err
}

func (m *Monitor) moveTo(ctx context.Context, signed *verify.SignedRoot) (*Update, error) {
	from := m.State.Signed
	step := &Update{Since: from.Epoch, Signed: signed}
	if signed.Root != from.Root {
		pages, changes, err := m.compare(ctx, from.Header, signed.Header)
		if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", signed.Epoch, err)
		}
		m.State.pages, step.Changes = pages, changes
	}
	m.State.Signed = signed
	return step, nil
}
