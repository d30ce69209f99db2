package client

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file finds every epoch at which the roots' times step back. It takes no node's word for that.

const (
	// Up to stepsAsked nodes are asked for the sealers' list, for stepsPatience.
	stepsAsked, stepsPatience = 4, 3 * time.Second
	tilesAtOnce               = 4
)

// stepsBack returns those epochs up to the latest root's. It reads each header that the sealers' list does not cover.
func (c *Client) stepsBack(ctx context.Context, latest *verify.SignedRoot) ([]uint64, error) {
	steps := c.signedSteps(ctx)
	for steps.Through < latest.Epoch {
		before, err := steps.Through, error(nil)
		for _, n := range c.router.AnyNodes() {
			if err = readSteps(ctx, n, endingWith(latest), &steps); err == nil {
				break
			}
		}
		if steps.Through == before {
			return nil, fmt.Errorf("a search by time needs most sealers, or every root's header after epoch %d: %w", before, err)
		}
	}
	return slices.DeleteFunc(steps.Epochs, func(epoch uint64) bool { return epoch > latest.Epoch }), nil
}

// signedSteps returns a list that most sealers have signed, or one that covers nothing.
func (c *Client) signedSteps(ctx context.Context) rootlog.StepsBack {
	ctx, cancel := context.WithTimeout(ctx, stepsPatience)
	defer cancel()
	var asked []*remote.Node
	replies := make(chan httpwire.StepsBack, stepsAsked)
	for _, n := range c.router.AnyNodes() {
		if len(asked) == stepsAsked || slices.Contains(asked, n) {
			continue
		}
		asked = append(asked, n)
		go func() {
			var reply httpwire.StepsBack
			if data, err := n.Fetch(ctx, httpwire.PathSteps, &httpwire.Query{}, nil); err == nil {
				_ = json.Unmarshal(data, &reply) // The signatures decide.
			}
			replies <- reply
		}()
	}
	key, _ := c.log.trusted()
	for range asked {
		reply := <-replies
		var signatures []verify.Signature
		for sealer, signature := range reply.Signatures {
			if len(signature) == ed25519.SignatureSize {
				signatures = append(signatures, verify.Signature{Sealer: sealer, Bytes: [ed25519.SignatureSize]byte(signature)})
			}
		}
		if steps := (rootlog.StepsBack{Through: reply.Through, Epochs: reply.Epochs}); steps.Signed(key, signatures) {
			return steps
		}
	}
	return rootlog.StepsBack{}
}

// readSteps extends steps to the end of a log, or as far as n gives true headers.
func readSteps(ctx context.Context, n *remote.Node, log verify.Checkpoint, steps *rootlog.StepsBack) error {
	reader, err := torchwood.NewClient(nodeTiles{n})
	if err != nil {
		return err
	}
	var before int64
	for epoch, leaf := range reader.AllEntries(ctx, tlog.Tree{N: int64(log.Size), Hash: log.Hash}, int64(steps.Through)) {
		if len(leaf) != headerBytes {
			return remote.BadProof(n, errors.New("the root log has a record that is no header"))
		}
		unixMilli := int64(binary.BigEndian.Uint64(leaf[headerBytes-8:]))
		if uint64(epoch) > steps.Through && unixMilli < before {
			steps.Epochs = append(steps.Epochs, uint64(epoch))
		}
		steps.Through, before = uint64(epoch), unixMilli
	}
	return reader.Err()
}

var headerBytes = len(verify.Header{}.Leaf())

// nodeTiles is a torchwood.TileReader of one node.
type nodeTiles struct{ node *remote.Node }

func (t nodeTiles) ReadEndpoint(ctx context.Context, path string) ([]byte, error) {
	return t.node.Fetch(ctx, "/"+path, &httpwire.Query{}, nil)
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
