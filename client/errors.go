package client

import (
	"errors"

	"github.com/shardroot/shardroot/internal/client/dates"
	"github.com/shardroot/shardroot/internal/client/remote"
)

var (
	// ErrBadProof means that some node's answer did not verify and no other
	// node gave a good one. Check the registry key and the root that you named.
	ErrBadProof = remote.ErrBadProof
	// ErrStale means that the newest root on offer is dated further from now than
	// Options.MaxRootAge, or is behind one that this client has seen. Check the
	// clock and the sealers; a read that names its epoch still works.
	ErrStale = remote.ErrStale
	// ErrOutsideWindow means that the epoch is too old to prove. Read a newer one.
	ErrOutsideWindow = remote.ErrOutsideWindow
	// ErrLost comes with ErrOutsideWindow or ErrStale if a hand-over has undone the epoch.
	ErrLost = errors.New("lost when the registry was restored")
	// ErrFutureEpoch means that the epoch is not sealed yet. Ask again later.
	ErrFutureEpoch = remote.ErrFutureEpoch
	// ErrAmbiguousTime means that a time has no certain root, since the sealers' clocks may have been wrong. Name an epoch.
	ErrAmbiguousTime = dates.ErrAmbiguous
	// ErrNotWitnessed means that no relay had enough cosignatures of a root's log.
	// Check the relays and the witnesses, and ask again later.
	ErrNotWitnessed = remote.ErrNotWitnessed
	// ErrWrongRegistry means that the nodes say that they serve another registry, as they do after a
	// restore. Check the seeds, or get the new registry key from its operator.
	ErrWrongRegistry = remote.ErrWrongRegistry
	// ErrReadOnly means that the config has no publisher's credential.
	ErrReadOnly = errors.New("writing needs a publisher's certificate and key in the client config")
	// ErrClosed means that Close was called.
	ErrClosed = remote.ErrClosed
)

// A ForkError comes with ErrBadProof, and says that most sealers are dishonest, or were started twice. It ends a
// read at once. Keep its two signed roots: anyone with the registry key can check them.
type ForkError = remote.ForkError

// A Refusal is the error of a read that a node declined to answer. Its fields are Node, which is the
// node's URL; Code, as the HTTP API lists them, such as "recovering"; and Message, the node's own words.
// With errors.Is it matches ErrOutsideWindow, ErrFutureEpoch, ErrStale and ErrWrongRegistry by its code.
type Refusal = remote.Refusal
