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

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file finds every epoch at which the roots' times step back. It takes no node's word for that.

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

// newestEpoch returns the last that any of several nodes shows to be signed. A root's date cannot tell
// whether its node is cut off, since the date may be wrong.
func (c *Client) newestEpoch(ctx context.Context) (newest uint64) {
	for s := range canvass(ctx, c, c.latestOn) {
		newest = max(newest, s.Epoch)
	}
	return newest
}

// signedSteps returns a list that most sealers have signed, or one that covers nothing.
func (c *Client) signedSteps(ctx context.Context) rootlog.StepsBack {
	for steps := range canvass(ctx, c, c.signedStepsOn) {
		if steps.Through > 0 {
			return steps
		}
	}
	return rootlog.StepsBack{}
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

// stepsBack returns those epochs up to the latest, which steps must not pass. It reads each header that steps does not cover.
func (c *Client) stepsBack(ctx context.Context, steps rootlog.StepsBack, latest uint64) ([]uint64, error) {
	for first := max(1, steps.Through); first < latest; {
		last := min(latest, first+runEpochs)
		times, err := c.timesOf(ctx, first, last)
		if err != nil {
			return nil, fmt.Errorf("a search by time needs most sealers, or every root's header after epoch %d: %w", steps.Through, err)
		}
		for i := 1; i < len(times); i++ {
			if times[i] < times[i-1] {
				steps.Epochs = append(steps.Epochs, first+uint64(i))
			}
		}
		first = last
	}
	return steps.Epochs, nil
}

// timesOf returns the dates of the roots from first to last, in milliseconds. Tiles are only the
// quicker way to them: archives have none, nor have older nodes behind some fronts.
func (c *Client) timesOf(ctx context.Context, first, last uint64) ([]int64, error) {
	if last-first >= rootsAtOnce {
		if times, err := c.timesInTiles(ctx, first, last); err == nil {
			return times, nil
		}
	}
	times := make([]int64, last-first+1)
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(rootsAtOnce)
	for i := 0; i < len(times) && running.Err() == nil; i++ {
		group.Go(func() error {
			root, err := c.Root(running, AtEpoch(first+uint64(i)))
			if err == nil {
				times[i] = root.Time.UnixMilli()
			}
			return err
		})
	}
	return times, cmp.Or(group.Wait(), ctx.Err())
}

func (c *Client) timesInTiles(ctx context.Context, first, last uint64) (times []int64, _ error) {
	end, err := c.Root(ctx, AtEpoch(last))
	if err != nil {
		return nil, err
	}
	err = asking.Ask[[]int64]{
		Pace: c.asker.SlowPace, Sealed: true, Blameless: true,
		Nodes: func(int) []*remote.Node { return c.router.NearNodes() },
		Fetch: func(ctx context.Context, n *remote.Node) (*[]int64, error) {
			return readTimes(ctx, n, endingWith(end), first)
		},
		Accept: func(_ context.Context, _ *remote.Node, checked *[]int64) error {
			times = *checked
			return nil
		},
	}.Run(ctx, c.asker)
	return times, err
}

// readTimes returns the dates in n's tiles from an epoch to the end of a log, checked against that log.
func readTimes(ctx context.Context, n *remote.Node, log verify.Checkpoint, first uint64) (*[]int64, error) {
	reader, err := torchwood.NewClient(nodeTiles{n})
	if err != nil {
		return nil, err
	}
	var times []int64
	for _, leaf := range reader.AllEntries(ctx, tlog.Tree{N: int64(log.Size), Hash: log.Hash}, int64(first)) {
		if len(leaf) != headerBytes {
			return nil, remote.BadProof(n, errors.New("the root log has a record that is no header"))
		}
		times = append(times, int64(binary.BigEndian.Uint64(leaf[headerBytes-8:])))
	}
	return &times, reader.Err()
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
