package objects

import (
	"context"
	"fmt"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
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
