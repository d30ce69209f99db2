package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/kept"
)

// This file keeps a client whose config is from before keep-history from passing versions off as records.
//
// No signature says which prefixes are kept. So a node's word may make the client refuse, and never hides a record.

// ErrOldConfig means that a range or a watch has met a version under a prefix that Config.History lacks. Get the
// registry's present config from its operator. A saved watch goes on with that.
var ErrOldConfig = errors.New("the config is from before keep-history, so get a newer one from the operator")

// A keptList is the prefixes that a node has called kept, as of an epoch.
type keptList struct {
	epoch    uint64
	prefixes kept.Prefixes
}

// withUnlisted has Range yield what refuseUnlisted would refuse.
func withUnlisted(r *read) { r.withUnlisted = true }

// refuseUnlisted returns nil unless a record of an epoch is a version that the config does not know as one.
func (c *Client) refuseUnlisted(ctx context.Context, record []byte, epoch uint64) error {
	if len(record) <= kept.SuffixBytes || record[len(record)-kept.SuffixBytes] != 0 || c.kept.Of(record) != nil {
		return nil
	}
	// The bound on the epoch allows for 255 recoveries, and keeps random keys from passing for versions.
	key, stamp, ok := kept.Parse(record)
	if !ok || stamp.Epoch>>48 > 0 {
		return nil
	}
	list := c.calledKept.Load()
	if list == nil || list.epoch < min(stamp.Epoch, epoch) {
		status, err := c.Status(ctx)
		if err != nil {
			return fmt.Errorf("the record %.80q looks like a version that the config's \"history\" lacks, and no node says whether it is one: %w", record, err)
		}
		list = &keptList{epoch: status.Epoch}
		for _, p := range slices.DeleteFunc(status.History, func(p PrefixStatus) bool { return p.Closed }) {
			list.prefixes = append(list.prefixes, p.KeptPrefix)
		}
		c.calledKept.Store(list)
	}
	if p := keptAt(list.prefixes, key, epoch); p != nil {
		return fmt.Errorf("the history of %.80q is kept: %w", p.Prefix, ErrOldConfig)
	}
	return nil
}
