// Package rootlogtest keeps a root log in memory, for tests.
package rootlogtest

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/verify"
)

// Memory is a whole log in memory. The zero value is empty.
type Memory []tlog.Hash

// Add appends h, which must be the header of the next epoch.
func (m *Memory) Add(h verify.Header) error {
	first, hashes, err := rootlog.Append(h, *m)
	if err != nil || first != int64(len(*m)) {
		return fmt.Errorf("epoch %d is not the next of the root log", h.Epoch)
	}
	*m = append(*m, hashes...)
	return nil
}

// ReadHashes implements tlog.HashReader.
func (m Memory) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		if index < 0 || index >= int64(len(m)) {
			return nil, rootlog.ErrNotKept
		}
		hashes[i] = m[index]
	}
	return hashes, nil
}
