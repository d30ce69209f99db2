package client

import (
	"crypto/sha256"
	"sync"

	"github.com/shardroot/shardroot/verify"
)

// The clients of one process all meet a new root within moments. If each of a thousand checked
// its signatures, their reads would wait for a third of a second of that (journal/crowd-reads.md).
var rootChecks checkedRoots

// maxCheckedRoots is enough for the newest few roots of a few registries.
const maxCheckedRoots = 16

// checkedRoots remembers what CheckSignedRoot has lately returned, which depends only on its key and its data.
type checkedRoots struct {
	mu     sync.Mutex
	checks [maxCheckedRoots]rootCheck
	oldest int
}

type rootCheck struct {
	key, data [sha256.Size]byte
	result    func() ([]byte, error)
}

// check is key.CheckSignedRoot. No two callers share the memory of a result.
func (c *checkedRoots) check(key *verify.RegistryKey, data []byte) (*verify.SignedRoot, error) {
	checked, err := c.find(key, data)()
	if err != nil {
		return nil, err
	}
	return verify.ParseSignedRoot(checked)
}

func (c *checkedRoots) find(key *verify.RegistryKey, data []byte) (result func() ([]byte, error)) {
	wanted := rootCheck{key: sha256.Sum256(key.Bytes()), data: sha256.Sum256(data)}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.checks {
		if known := &c.checks[i]; known.data == wanted.data && known.key == wanted.key {
			return known.result
		}
	}
	wanted.result = sync.OnceValues(func() ([]byte, error) {
		s, err := key.CheckSignedRoot(data)
		if err != nil {
			return nil, err
		}
		return s.Bytes(), nil
	})
	c.checks[c.oldest], c.oldest = wanted, (c.oldest+1)%maxCheckedRoots
	return wanted.result
}
