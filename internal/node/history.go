package node

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is a node's share of keeping history (H1 to H3).

// withVersions returns a batch's parts as they are applied, given which operations change their keys.
func withVersions(body *wire.Batch, changes func(*wire.Op) bool) []wire.Txn {
	requests := body.Action.(*wire.Requests)
	if len(requests.Kept) == 0 {
		return requests.Parts
	}
	parts := make([]wire.Txn, len(requests.Parts))
	for i := range parts {
		parts[i] = requests.Parts[i].WithVersions(requests.Kept, body.Judged+1, changes)
	}
	return parts
}

// besideVersions moves a split key within [lo, hi) so that every key stays with its next version, and returns
// nil if it cannot. A final zero goes under any prefix, since a restore keeps its prefixes last.
func besideVersions(at, lo, hi []byte, all wire.Histories, next uint64) []byte {
	key, _ := kept.KeyOf(at)
	h := all.Of(at, wire.NoEpoch)
	switch {
	case !kept.StartsVersions(at) && (h == nil || !h.Separates(at, next)):
		return at
	case bytes.Compare(key, lo) > 0:
		return key
	case page.Below(kept.End(key), hi):
		return kept.End(key)
	}
	return nil
}
