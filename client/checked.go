package client

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/verify"
)

// The clients of one process all meet a new root and its statement within moments. If each of a thousand checked
// their signatures, their reads would wait for a third of a second of that (journal/crowd-reads.md).
var (
	rootChecks      checkedRoots
	statementChecks recentChecks[*verify.SignedStatement]
)

// maxRecentChecks is enough for the newest few epochs of a few registries.
const maxRecentChecks = 16

// recentChecks remembers what a check has lately returned, which depends only on its key and its data.
type recentChecks[T any] struct {
	mu     sync.Mutex
	checks [maxRecentChecks]recentCheck[T]
	oldest int
}

type recentCheck[T any] struct {
	key, data [sha256.Size]byte
	result    func() (T, error)
}

// do returns the result of check, which may be another caller's.
func (c *recentChecks[T]) do(key *verify.RegistryKey, data []byte, check func() (T, error)) (T, error) {
	wanted := recentCheck[T]{key: sha256.Sum256(key.Bytes()), data: sha256.Sum256(data)}
	c.mu.Lock()
	if i := slices.IndexFunc(c.checks[:], func(known recentCheck[T]) bool { return known.data == wanted.data && known.key == wanted.key }); i >= 0 {
		wanted = c.checks[i]
	} else {
		wanted.result = sync.OnceValues(check)
		c.checks[c.oldest], c.oldest = wanted, (c.oldest+1)%maxRecentChecks
	}
	c.mu.Unlock()
	return wanted.result()
}

type checkedRoots struct{ recentChecks[[]byte] }

// check is key.CheckSignedRoot. No two callers share the memory of a result.
func (c *checkedRoots) check(key *verify.RegistryKey, data []byte) (*verify.SignedRoot, error) {
	checked, err := c.do(key, data, func() ([]byte, error) {
		s, err := key.CheckSignedRoot(data)
		if err != nil {
			return nil, err
		}
		return s.Bytes(), nil
	})
	if err != nil {
		return nil, err
	}
	return verify.ParseSignedRoot(checked)
}

// checkStatement returns a statement if the present sealers signed it. The result is shared, and not to be changed.
func (l *rootLog) checkStatement(data []byte) (*verify.SignedStatement, error) {
	key, _ := l.trusted()
	// A statement refers to its bytes, and those may be part of a large proof's frame.
	s, err := statementChecks.do(key, data, func() (*verify.SignedStatement, error) { return key.CheckStatement(bytes.Clone(data)) })
	if err != nil {
		return nil, err
	}
	// A publisher may see no root for days, and must not go on believing sealers that have retired.
	l.follow(s.Successions)
	if key, _ = l.trusted(); key.IsLost(s.Epoch) {
		return nil, fmt.Errorf("%w: the statement's epoch %d was %w", ErrStale, s.Epoch, ErrLost)
	}
	// Those can sign anything for an epoch of theirs, with any date.
	if known := key.Successions(); len(known) > 0 && s.Epoch < known[len(known)-1].Epoch {
		return nil, fmt.Errorf("%w: the statement of epoch %d is by sealers that have retired", ErrStale, s.Epoch)
	}
	routing.Raise(&l.signed, s.Epoch)
	return s, nil
}
