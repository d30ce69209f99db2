package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync/atomic"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/tools/importer"
	"github.com/shardroot/shardroot/verify"
)

// maxRecordsAhead bounds the records that wait for the importer.
const maxRecordsAhead = 256

// A Source is a range of keys, and the part from which they are restored.
type Source struct {
	Lo, Hi []byte
	From   *Export
	part   verify.Shard
	mends  []mend // in key order
}

// Plan covers the key space with e's parts. Where one is missing it takes the
// keys from older, an earlier export of the same registry, unless that is nil.
func Plan(e, older *Export) ([]Source, error) {
	if older != nil && older.Signed.Epoch > e.Signed.Epoch {
		return nil, fmt.Errorf("%s is of epoch %d, which is after %s's %d", older.Dir, older.Signed.Epoch, e.Dir, e.Signed.Epoch)
	}
	lacks, err := e.lacks()
	if err != nil {
		return nil, err
	}
	var spans []Source
	for _, shard := range e.Shards {
		err := lacks(shard.Number)
		if err == nil {
			spans = append(spans, Source{Lo: shard.Lo, Hi: shard.Hi, From: e, part: shard})
			continue
		} else if older == nil {
			return nil, fmt.Errorf("the export lacks shard %d: %w", shard.Number, err)
		}
		// The shard may have split off from an earlier one, or have absorbed several.
		for _, part := range older.Shards {
			if lo, hi := page.MaxKey(part.Lo, shard.Lo), page.MinBound(part.Hi, shard.Hi); page.Below(lo, hi) {
				spans = append(spans, Source{Lo: lo, Hi: hi, From: older, part: part})
			}
		}
	}
	return spans, nil
}

// RestoreEvents follow a Restore.
type RestoreEvents struct {
	Checked  Progress // spans, before any is written
	Written  Progress // records
	Compared Progress // spans, afterwards
}

// Restored says what a Restore did.
type Restored struct {
	Records int    // that the new registry holds
	Written int    // by this run
	Epoch   uint64 // of the new registry, by which it held them all
}

// Restore writes the spans' records to c's registry, and proves that it then
// holds those and no others. It writes nothing unless every part verifies and
// the registry holds only records from them, so it may be repeated.
//
// The registry must have another id than the exported one. Its roots are then
// those of another log, and no published epoch gets a second (R4).
//
// Versions are written as the records that they are. Only then is history.Keep called.
func Restore(ctx context.Context, c *client.Client, spans []Source, history History, events RestoreEvents) (Restored, error) {
	if c.Verifier().Key().ID() == spans[0].From.verifier.Key().ID() {
		return Restored{}, errors.New("the config names the registry that was exported, or one with its opening key; restore needs a new registry")
	}
	root, err := c.Root(ctx)
	if err != nil {
		return Restored{}, err
	}
	r := restoring{c, spans, root.Epoch, history.vet}
	records, missing, err := r.count(ctx, events.Checked)
	if err != nil {
		return Restored{}, err
	}
	var summary importer.Summary
	if missing > 0 {
		if summary, err = r.write(ctx, func(sealed int) { events.Written(sealed, missing) }); err != nil {
			return Restored{}, err
		}
		r.epoch = max(r.epoch, summary.Epoch)
	}
	prove := func(epoch uint64) error {
		r.epoch = max(r.epoch, epoch)
		_, missing, err := r.count(ctx, events.Compared)
		if err == nil && missing > 0 {
			return fmt.Errorf("%d records are still missing; run the restore again", missing)
		}
		return err
	}
	if history.Keep != nil {
		err = history.Keep(ctx, prove)
	} else if missing > 0 {
		err = prove(r.epoch)
	}
	if err != nil {
		return Restored{}, err
	}
	// The last writes of a run that was killed may have been sealed at any time during this
	// one. The client's latest root is no older than any read that found them.
	if root, err = c.Root(ctx); err != nil {
		return Restored{}, err
	}
	return Restored{Records: records, Written: summary.Sealed, Epoch: root.Epoch}, nil
}

type restoring struct {
	target *client.Client
	spans  []Source
	epoch  uint64 // the oldest at which to read the target
	vet    func(key []byte) error
}

func (r restoring) count(ctx context.Context, progress Progress) (records, missing int, err error) {
	var all, lacking atomic.Int64
	err = inParallel(ctx, r.spans, progress, func(ctx context.Context, s Source) error {
		return r.compare(ctx, s, func(_ *verify.Record, held bool) {
			if all.Add(1); !held {
				lacking.Add(1)
			}
		})
	})
	return int(all.Load()), int(lacking.Load()), err
}

// write imports the missing records, from many spans at once so that the load
// falls on many shards.
func (r restoring) write(ctx context.Context, sealed func(int)) (importer.Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := &feed{records: make(chan importer.Record, maxRecordsAhead)}
	go func() {
		defer close(source.records)
		source.err = inParallel(ctx, r.spans, func(int, int) {}, func(ctx context.Context, s Source) error {
			return r.compare(ctx, s, func(record *verify.Record, held bool) {
				if held {
					return
				}
				select {
				case source.records <- importer.Record{Key: record.Key, Value: record.Value}:
				case <-ctx.Done():
				}
			})
		})
	}()
	var unsealed error
	summary, err := importer.Run(ctx, importer.Client{Client: r.target}, source, importer.Events{
		Unsealed: func(record importer.Record, result client.Result) {
			unsealed = cmp.Or(unsealed, fmt.Errorf("the write of key %.80q ended %v (%v); run the restore again", record.Key, result.Outcome, result.Reason))
			cancel()
		},
		Progress: func(s importer.Summary) { sealed(s.Sealed) },
	})
	return summary, cmp.Or(unsealed, err)
}

// A feed is an importer.Source. Its err is set before records is closed.
type feed struct {
	records chan importer.Record
	err     error
}

func (f *feed) Next() (importer.Record, error) {
	if record, ok := <-f.records; ok {
		return record, nil
	}
	return importer.Record{}, cmp.Or(f.err, io.EOF)
}

// compare visits each of a span's records, and says whether the target holds
// it. It fails if the target holds any other record in the span.
func (r restoring) compare(ctx context.Context, s Source, visit func(record *verify.Record, held bool)) error {
	next, stop := iter.Pull2(r.held(ctx, s))
	defer stop()
	held := cursor{next: next}
	for record, err := range s.records() {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		} else if err := r.vet(record.Key); err != nil {
			return err
		}
		h := held.peek()
		same := h != nil && bytes.Compare(h.Key, record.Key) <= 0
		if held.err != nil || same && (!bytes.Equal(h.Key, record.Key) || h.ValueHash != record.ValueHash) {
			break
		} else if same {
			held.records = held.records[1:]
		}
		visit(record, same)
	}
	if h := held.peek(); h != nil {
		return fmt.Errorf("the new registry has a record under the key %.80q that the export has not; restore needs an empty registry", h.Key)
	}
	return held.err
}

// held yields the target's keys in a span. They are taken at the pace of a file or of the writes,
// which no proof window bounds, so a read that fails part of the way goes on at the latest epoch.
func (r restoring) held(ctx context.Context, s Source) iter.Seq2[*client.Segment, error] {
	return func(yield func(*client.Segment, error) bool) {
		q := verify.Question{Start: s.Lo, End: s.Hi, KeysOnly: true}
		for more := true; more; {
			advanced := false
			for segment, err := range r.target.Range(ctx, q, client.MinEpoch(r.epoch), client.WithVersions()) {
				if err != nil && advanced && !errors.Is(err, client.ErrBadProof) {
					break
				}
				if !yield(segment, err) || err != nil {
					return
				}
				q, more = q.After(&segment.Range)
				advanced = true
			}
		}
	}
}

// A cursor walks the records of a range.
type cursor struct {
	next    func() (*client.Segment, error, bool)
	records []verify.Record
	err     error
}

// peek returns the first record that is left, or nil at the end or after an error.
func (c *cursor) peek() *verify.Record {
	for len(c.records) == 0 {
		segment, err, ok := c.next()
		if c.err = cmp.Or(c.err, err); !ok || err != nil {
			return nil
		}
		c.records = segment.Records
	}
	return &c.records[0]
}
