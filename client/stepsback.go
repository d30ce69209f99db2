package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file finds the epochs at which the roots' times step back. It takes no node's word for that.

const (
	// A canvass asks up to canvassNodes, for one part in canvassShare of a read's time.
	canvassNodes, canvassShare = 4, 3
	// Headers are read in runs of runEpochs. A run of up to rootsAtOnce is not worth its tiles.
	runEpochs                = 4096
	tilesAtOnce, rootsAtOnce = 4, 16
)

// canvass puts a question to several nodes at once, and yields their answers until most have given one.
// So no one node decides the result, or holds it up.
func canvass[T any](ctx context.Context, c *Client, ask func(context.Context, *remote.Node) (T, error)) iter.Seq[T] {
	return func(yield func(T) bool) {
		ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout/canvassShare)
		defer cancel()
		var asked []*remote.Node
		replies := make(chan remote.Reply[T], canvassNodes)
		nodes := c.router.AnyNodes() // They are drawn at random, and may all be one.
		if t := c.router.Table(); t != nil && !c.asker.BehindFront() {
			nodes = append(nodes, t.Nodes...)
		}
		for _, n := range nodes {
			if len(asked) < canvassNodes && !slices.Contains(asked, n) {
				asked = append(asked, n)
				go func() {
					answer, err := ask(ctx, n)
					replies <- remote.Reply[T]{Answer: &answer, Err: err}
				}()
			}
		}
		answered := 0
		for range asked {
			if reply := <-replies; reply.Err == nil {
				if answered++; !yield(*reply.Answer) || answered > len(asked)/2 {
					return
				}
			}
		}
	}
}

// canvassLog returns a list that most sealers have signed, or one that covers nothing, and the last epoch that any of
// several nodes shows to be signed. A root's date cannot tell whether its node is cut off, since the date may be wrong.
func (c *Client) canvassLog(ctx context.Context) (signed rootlog.StepsBack, newest uint64) {
	_ = c.ready(ctx, false) // The map names nodes to compare a lone seed with. An archive has none.
	var listing sync.WaitGroup
	listing.Go(func() {
		for signed = range canvass(ctx, c, c.signedStepsOn) {
			if signed.Through > 0 {
				break
			}
		}
	})
	for s := range canvass(ctx, c, c.latestOn) {
		newest = max(newest, s.Epoch)
	}
	listing.Wait()
	return signed, max(newest, signed.Through)
}

// signedStepsOn returns a list that covers nothing if n says that the registry has none, as before format 5.
func (c *Client) signedStepsOn(ctx context.Context, n *remote.Node) (none rootlog.StepsBack, _ error) {
	var reply httpwire.StepsBack
	if data, err := n.Fetch(ctx, httpwire.PathSteps, &httpwire.Query{}, nil); remote.CodeOf(err) == httpwire.NotFound {
		return none, nil
	} else if err := cmp.Or(err, json.Unmarshal(data, &reply)); err != nil {
		return none, err
	}
	var signatures []verify.Signature
	for sealer, signature := range reply.Signatures {
		if len(signature) == ed25519.SignatureSize {
			signatures = append(signatures, verify.Signature{Sealer: sealer, Bytes: [ed25519.SignatureSize]byte(signature)})
		}
	}
	steps := rootlog.StepsBack{Through: reply.Through, Epochs: reply.Epochs}
	if key, _ := c.log.trusted(); !steps.Signed(key, signatures) {
		return none, remote.BadProof(n, errors.New("most sealers have not signed its steps back"))
	}
	return steps, nil
}

// A survey is what the dates of a log's roots show.
type survey struct {
	// steps are all the epochs after since whose roots are dated before the one before them.
	steps []uint64
	since uint64
	// soonest is when the last root was sealed, if every gap among the headers that were read is a jump of the clocks.
	soonest time.Time
}

// survey reads the headers that signed does not cover, from the latest back. Without a list it may stop at a root from before
// a time, both by its date and by how long the later epochs took. No earlier root was the latest then, whatever its date.
func (c *Client) survey(ctx context.Context, signed rootlog.StepsBack, latest *verify.SignedRoot, backTo time.Time) (survey, error) {
	s := survey{steps: slices.Clone(signed.Epochs), soonest: latest.Time}
	now, took := laterOf(time.Now(), latest.Time), time.Duration(0)
	for end, last := max(1, signed.Through), latest.Epoch; last > end; {
		dates, err := c.datesOf(ctx, max(last, end+runEpochs)-runEpochs, last)
		gap := leastGap(dates)
		for i := len(dates) - 1; i > 0; i, last = i-1, last-1 {
			if length := dates[i].Sub(dates[i-1]); length < 0 {
				s.steps = append(s.steps, last)
			} else if length < gap {
				took += length
			}
			if sealed := dates[i-1].Add(took); sealed.Before(s.soonest) {
				s.soonest = sealed
			}
		}
		if signed.Through == 0 && last > end && len(dates) > 0 && !laterOf(dates[0], now.Add(-took)).After(backTo) {
			s.since = last
			break
		} else if err != nil {
			return s, fmt.Errorf("a search for that time needs most sealers, or the headers of epoch %d and before: %w", last, err)
		}
	}
	return s, nil
}

// leastGap returns the length from which an epoch among these is a gap, and so an outage or a jump of the clocks.
// It has room for two of their shorter ones, since several may be gaps.
func leastGap(dates []time.Time) time.Duration {
	var lengths []time.Duration
	for i := 1; i < len(dates); i++ {
		if dates[i].After(dates[i-1]) {
			lengths = append(lengths, dates[i].Sub(dates[i-1]))
		}
	}
	if len(lengths) == 0 {
		return 0
	}
	slices.Sort(lengths)
	return 2 * lengths[len(lengths)/4]
}

// datesOf returns the dates of the roots from first to last, or with an error those after the last that is out of reach.
// Tiles are only the quicker way to them: archives have none, nor have older nodes behind some fronts.
func (c *Client) datesOf(ctx context.Context, first, last uint64) ([]time.Time, error) {
	if last-first >= rootsAtOnce {
		if dates, err := c.datesInTiles(ctx, first, last); err == nil {
			return dates, nil
		}
	}
	dates, errs := make([]time.Time, last-first+1), make([]error, last-first+1)
	var failed atomic.Bool
	var group errgroup.Group
	group.SetLimit(rootsAtOnce)
	for i := len(dates) - 1; i >= 0 && !failed.Load(); i-- {
		group.Go(func() error {
			if root, err := c.Root(ctx, AtEpoch(first+uint64(i))); err == nil {
				dates[i] = root.Time
			} else {
				errs[i] = err
				failed.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // The errors are in errs.
	for i, err := range slices.Backward(errs) {
		if err != nil {
			return dates[i+1:], err
		}
	}
	return dates, nil
}

func (c *Client) datesInTiles(ctx context.Context, first, last uint64) (dates []time.Time, _ error) {
	end, err := c.Root(ctx, AtEpoch(last))
	if err != nil {
		return nil, err
	}
	err = asking.Ask[[]time.Time]{
		Pace: c.asker.SlowPace, Sealed: true, Blameless: true,
		Nodes: func(int) []*remote.Node { return c.router.NearNodes() },
		Fetch: func(ctx context.Context, n *remote.Node) (*[]time.Time, error) {
			return readDates(ctx, n, endingWith(end), first)
		},
		Accept: func(_ context.Context, _ *remote.Node, checked *[]time.Time) error {
			dates = *checked
			return nil
		},
	}.Run(ctx, c.asker)
	return dates, err
}

// readDates returns the dates in n's tiles from an epoch to the end of a log, checked against that log.
func readDates(ctx context.Context, n *remote.Node, log verify.Checkpoint, first uint64) (*[]time.Time, error) {
	reader, err := torchwood.NewClient(nodeTiles{n})
	if err != nil {
		return nil, err
	}
	var dates []time.Time
	for _, leaf := range reader.AllEntries(ctx, tlog.Tree{N: int64(log.Size), Hash: log.Hash}, int64(first)) {
		if len(leaf) != headerBytes {
			return nil, remote.BadProof(n, errors.New("the root log has a record that is no header"))
		}
		dates = append(dates, time.UnixMilli(int64(binary.BigEndian.Uint64(leaf[headerBytes-8:]))))
	}
	return &dates, reader.Err()
}

var headerBytes = len(verify.Header{}.Leaf())

// nodeTiles is a torchwood.TileReader of one node.
type nodeTiles struct{ node *remote.Node }

func (t nodeTiles) ReadEndpoint(ctx context.Context, path string) ([]byte, error) {
	data, err := t.node.Fetch(ctx, "/v1/"+path, &httpwire.Query{}, nil)
	if remote.CodeOf(err) == httpwire.NotFound { // A node that has yet to be upgraded has only the standard's path.
		if data, err := t.node.Fetch(ctx, "/"+path, &httpwire.Query{}, nil); err == nil {
			return data, nil
		}
	}
	return data, err
}

func (t nodeTiles) ReadTiles(ctx context.Context, tiles []tlog.Tile) ([][]byte, error) {
	data := make([][]byte, len(tiles))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tilesAtOnce)
	for i, tile := range tiles {
		group.Go(func() (err error) {
			data[i], err = t.ReadEndpoint(ctx, torchwood.TilePath(tile))
			return err
		})
	}
	return data, group.Wait()
}

func (nodeTiles) SaveTiles([]tlog.Tile, [][]byte) {}
