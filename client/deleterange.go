package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/verify"
)

const (
	// A range's deletes go in groups, of which several are under way, since each waits for a seal.
	deleteGroupKeys    = 8192
	deleteGroupsAtOnce = 20
)

// ErrUnbounded means that a range to delete has no end.
var ErrUnbounded = errors.New("a range to delete needs an end, or a prefix that is not empty")

// A DeleteError names the first delete of a range that was refused, or whose outcome is unknown.
type DeleteError struct {
	Key []byte
	Result
}

func (e *DeleteError) Error() string {
	text := fmt.Sprintf("the delete of %.80q ended %v: %s", e.Key, e.Outcome, e.Reason)
	if e.Detail != "" {
		text += ": " + e.Detail
	}
	return text
}

// DeleteRange proves the keys that q asks for, and deletes each record unless somebody has changed or deleted it
// since. Those are counted as kept. It is not atomic: after an error the counts are of what was decided until then,
// and it is safe to call it again.
func (c *Client) DeleteRange(ctx context.Context, q verify.Question) (deleted, kept int, err error) {
	err = c.DeleteEach(ctx, q, func(_ []byte, r Result) {
		if r.Outcome == Sealed {
			deleted++
		} else {
			kept++
		}
	})
	return deleted, kept, err
}

// DeleteEach is DeleteRange that reports each decided delete, one at a time. Unless it is Sealed, the record was kept.
func (c *Client) DeleteEach(ctx context.Context, q verify.Question, decided func(key []byte, r Result)) error {
	// A prefix of 0xff bytes has no end either, but it is bounded.
	if len(q.End) == 0 && (len(q.Start) == 0 || len(verify.Prefix(q.Start).End) > 0) {
		return ErrUnbounded
	}
	if err := c.rights.check(); err != nil {
		return err
	}
	// Under a rate limit, all that is under way must be sealed while its request ids last.
	d := &deletion{client: c, decided: decided, groupKeys: min(deleteGroupKeys, cmp.Or(c.WriteRate(), deleteGroupKeys))}
	d.groups.SetLimit(deleteGroupsAtOnce)
	q.KeysOnly = true
	err := d.scan(ctx, q)
	return cmp.Or(d.groups.Wait(), err)
}

// A deletion is one call of DeleteEach.
type deletion struct {
	client    *Client
	groups    errgroup.Group
	groupKeys int

	mu      sync.Mutex
	decided func(key []byte, r Result)
	count   int // of its calls
	failed  bool
}

// scan starts the deletes. If they outlast the proof window, it reads the rest at a later epoch.
func (d *deletion) scan(ctx context.Context, q verify.Question) error {
	var group []Write
	for more := true; more; {
		advanced := false
		for segment, err := range d.client.Range(ctx, q) {
			if advanced && lacksEpoch(err) {
				break
			} else if err != nil {
				return err
			}
			for _, r := range segment.Records {
				group = append(group, Write{Key: r.Key, Delete: true, IfValueHash: new(r.ValueHash)})
				if len(group) < d.groupKeys {
					continue
				}
				if !d.start(ctx, group) {
					return nil
				}
				group = nil
			}
			q, more = q.After(&segment.Range)
			advanced = true
		}
	}
	d.start(ctx, group)
	return nil
}

// start waits for a turn, and reports false if a delete has failed. Those under way are left to end, so that they are counted.
func (d *deletion) start(ctx context.Context, group []Write) bool {
	d.groups.Go(func() error { return d.send(ctx, group) })
	_, failed := d.progress()
	return !failed
}

func (d *deletion) progress() (count int, failed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.count, d.failed
}

// send repeats the deletes that are refused for overload, which may be this call's own, as long as others are decided.
func (d *deletion) send(ctx context.Context, writes []Write) (err error) {
	for before, failed := d.progress(); len(writes) > 0 && !failed; before, failed = d.progress() {
		var results []Result
		var again []Write
		results, err = d.client.Write(ctx, writes...)
		d.mu.Lock()
		for i, r := range results {
			if isDecided(r) {
				d.count++
				d.decided(writes[i].Key, r)
			}
		}
		for i, r := range results {
			if r.Outcome == Refused && (r.Reason == Overloaded || r.Reason == RateLimited) && d.count > before {
				writes[i].ResendOf = r.ID
				again = append(again, writes[i])
			} else if !isDecided(r) && err == nil {
				err = &DeleteError{writes[i].Key, r}
			}
		}
		writes, d.failed = again, d.failed || err != nil
		d.mu.Unlock()
	}
	return err
}

func isDecided(r Result) bool {
	return r.Outcome == Sealed || r.Outcome == Superseded || r.Outcome == Refused && r.Reason == ConditionFailed
}
