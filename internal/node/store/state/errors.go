package state

import (
	"errors"

	"github.com/shardroot/shardroot/internal/node/store/disk"
)

var (
	// ErrNotFound means that the store has nothing of the shard.
	ErrNotFound = errors.New("the shard is not stored here")
	// ErrNotKept means that the version was never committed here, or has been
	// pruned. Ask another replica.
	ErrNotKept = errors.New("that version of the shard is not kept")
	// ErrDamaged means that stored data is wrong, or that the disk does not give it, which may pass.
	// The store keeps what it has. Repair the shard from a peer, or else Load it again.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrDiskFull means that the call lacked room. Repeat it later.
	ErrDiskFull = disk.ErrFull
)
