package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

const (
	// A range's deletes go in groups, of which several are under way, since each waits for a seal.
	deleteGroupKeys    = 8192
	deleteGroupsAtOnce = 20
	// deleteListedBytes bounds the memory of the deletes that wait for those.
	deleteListedBytes = 256 << 20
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

// DeleteRange proves the keys that q asks for at an epoch that is sealed after the call began, and deletes each record unless somebody has changed or deleted it
// since. Those are counted as kept. It is not atomic: after an error the counts are of what was decided until then,
// and another call deletes what the range holds by then. It stops if its epoch leaves the proof window before all keys are listed.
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
	if len(q.End) == 0 && !bytes.HasPrefix(q.Start, []byte{0xff}) {
		return ErrUnbounded
	}
	if err := c.rights.check(); err != nil {
		return err
	}
	// Under a rate limit, all that is under way must be sealed while its request ids last.
	d := &deletion{client: c, decided: decided, groupKeys: min(deleteGroupKeys, cmp.Or(c.WriteRate(), deleteGroupKeys))}
	d.groups.SetLimit(deleteGroupsAtOnce)
	q.KeysOnly = true
	epoch, err := c.fence(ctx, q.Start)
	if err == nil {
		err = d.scan(ctx, q, epoch)
	}
	return cmp.Or(d.groups.Wait(), err)
}

// fence returns an epoch that was sealed after the call began. A cache or a node that is cut off may call any recent
// root the latest, so that is the one which decides a delete whose condition no value meets. Its key is near start.
func (c *Client) fence(ctx context.Context, start []byte) (uint64, error) {
	key, _, _ := bytes.Cut(start[:min(len(start), kept.MaxKeyBytes)], []byte{0})
	if len(key) == 0 {
		key = []byte{1}
	}
	if id := c.rights.id; len(id.Prefixes) > 0 && !id.MayWrite(&wire.Write{Key: key}) {
		key = id.Prefixes[0]
	}
	results, err := c.Write(ctx, Write{Key: key, Delete: true, IfValueHash: new([32]byte)})
	if err != nil {
		return 0, err
	} else if !isDecided(results[0]) {
		return 0, &DeleteError{key, results[0]}
	}
	return results[0].Epoch, nil
}

// A deletion is one call of DeleteEach.
type deletion struct {
	client    *Client
	groups    errgroup.Group
	groupKeys int

	mu      sync.Mutex
	decided func(key []byte, r Result)
	count   int // of the deletes that were decided, or were of versions
	failed  bool
}

// scan starts the deletes of one epoch's records. It lists far ahead of them, since they may outlast the proof window.
func (d *deletion) scan(ctx context.Context, q verify.Question, least uint64) (failure error) {
	var listed []Write
	var last *Segment
	listedBytes := 0
	startUntil := func(leftBytes int) bool {
		for listedBytes > leftBytes {
			group := slices.Clone(listed[:min(len(listed), d.groupKeys)])
			for i := range group {
				listedBytes, listed[i] = listedBytes-len(group[i].Key)-pendingOverheadBytes, Write{}
			}
			if listed = listed[len(group):]; !d.start(ctx, group) {
				return false
			}
		}
		return true
	}
	for segment, err := range d.client.Range(ctx, q, MinEpoch(least), withUnlisted) {
		if failure = err; err != nil {
			break
		}
		for _, r := range segment.Records {
			listed = append(listed, Write{Key: bytes.Clone(r.Key), Delete: true, IfValueHash: new(r.ValueHash)})
			listedBytes += len(r.Key) + pendingOverheadBytes
		}
		if last = segment; !startUntil(deleteListedBytes) {
			return nil
		}
	}
	if startUntil(0); last != nil && asking.LacksEpoch(failure) {
		return fmt.Errorf("the rest of the range, beyond %.80q, can no longer be listed as it was in epoch %d; "+
			"deleting the range again goes on, and also takes what was written since: %w", last.Next, last.Epoch, failure)
	}
	return failure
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

// send repeats the deletes whose failure passes, such as an overload of this call's own making, as long as others are decided.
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
			} else if isOfAVersion(writes[i].Key, r) {
				d.count++ // It has used up some of the rate as well.
			}
		}
		for i, r := range results {
			if w, passes := writes[i].Again(r); passes && d.count > before {
				again = append(again, w)
			} else if !isDecided(r) && !isOfAVersion(writes[i].Key, r) && err == nil {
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

// isOfAVersion reports whether a delete was refused because its key is a version's. A config from before a
// prefix's history was kept lists those as records. Only the nodes can tell them from keys that look the same.
func isOfAVersion(key []byte, r Result) bool {
	_, _, stamped := kept.Parse(key)
	return stamped && r.Reason == BadInput
}
