package objects

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps the root log, which never expires. A restored registry needs
// all of it to show a reader that the last root which that one saw has stayed.

// BlockEpochs is the most epochs in a Block. None reaches across a multiple of it.
const BlockEpochs = 1024

// A Block is some roots in a row.
type Block struct {
	First []byte // a signed root, whose checkpoint ends with it
	Rest  []wire.LoggedRoot
}

// Walk implements codec.Walker.
func (b *Block) Walk(c *codec.C) {
	c.Magic("shardroot roots 1\n")
	c.Bytes(&b.First)
	codec.List(c, &b.Rest)
}

// Trim cuts b short of the first root that most sealers have not signed, or that has a false signature. It returns the epochs that are left.
func (b *Block) Trim(key *verify.RegistryKey) (wire.Epochs, error) {
	first, err := key.CheckSignedRoot(b.First)
	if err != nil {
		return wire.Epochs{}, err
	} else if first.Checkpoint.Size != first.Epoch+1 {
		return wire.Epochs{}, fmt.Errorf("a block begins with a root under a later checkpoint: %w", ErrDamaged)
	}
	head := first
	for i, root := range b.Rest {
		if head, err = after(head, &root); err != nil {
			return wire.Epochs{}, err
		}
		signers := map[uint8]bool{}
		for _, s := range root.Signatures {
			if rootlog.Signed(key, head.Checkpoint, verify.Signature(s)) {
				signers[s.Sealer] = true
			}
		}
		if len(signers) < len(root.Signatures) || len(signers) <= len(key.Sealers(head.Epoch))/2 {
			b.Rest = b.Rest[:i]
			break
		}
	}
	return wire.Epochs{First: first.Epoch, End: first.Epoch + 1 + uint64(len(b.Rest))}, nil
}

// after returns a root with the checkpoint that it has if it follows another, and without signatures.
func after(last *verify.SignedRoot, root *wire.LoggedRoot) (_ *verify.SignedRoot, err error) {
	next := &verify.SignedRoot{Header: verify.Header{Epoch: last.Epoch + 1, Root: verify.Root(root.Root), Time: time.UnixMilli(root.UnixMilli)}}
	before, edge := rootlog.NewTail(1), rootlog.NewTail(1)
	before.Add(last)
	next.Checkpoint.Size = next.Epoch + 1
	if next.Inclusion, err = tlog.ProveRecord(int64(next.Checkpoint.Size), int64(next.Epoch), before); err != nil {
		return nil, err
	}
	edge.Add(next)
	next.Checkpoint, err = rootlog.Head(next.Checkpoint.Size, edge)
	return next, err
}

// RootsPrefix returns the folder of a registry's blocks, which its archives and its root logs share.
func RootsPrefix(id [32]byte) string { return registryPrefix(id) + "/roots" }

// BlockLabel returns what starts the name of a block.
func BlockLabel(epochs wire.Epochs) string {
	return fmt.Sprintf("%016d-%016d", epochs.First, epochs.End-1)
}

// BlockEpochsOf is the inverse of BlockLabel, for a whole name.
func BlockEpochsOf(name string) (epochs wire.Epochs, ok bool) {
	_, err := fmt.Sscanf(Label(name), "%d-%d", &epochs.First, &epochs.End)
	epochs.End++
	return epochs, err == nil && epochs.First < epochs.End && epochs.End-epochs.First <= BlockEpochs && BlockLabel(epochs) == Label(name)
}

// ReadBlock returns the one with a name, unchecked.
func ReadBlock(ctx context.Context, store bucket.Store, id [32]byte, name string) (*Block, error) {
	path, b := RootsPrefix(id)+"/"+name, new(Block)
	data, err := Read(ctx, store, path)
	if err != nil {
		return nil, err
	} else if err := codec.Decode(data, b); err != nil {
		return nil, fmt.Errorf("%v/%s: %w: %w", store, path, ErrDamaged, err)
	}
	return b, nil
}
