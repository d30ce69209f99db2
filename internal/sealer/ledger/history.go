package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file lists the prefixes whose history is kept (H3, H4).

// changeHistory may be repeated. The ledger sees no record, so it takes the operator's word for what a prefix holds.
func (l *Ledger) changeHistory(change *wire.HistoryChange) error {
	i := l.Histories.Index(change.Prefix)
	if change.Action == wire.ClosePrefix && i < 0 {
		return l.closePrefix(change)
	}
	switch same := i >= 0 && l.Histories[i].Closed == change.Closed; {
	case change.Action == wire.ClosePrefix:
		if era := l.Histories[i].Era; era != change.Era {
			return fmt.Errorf("the prefix %.80q is in era %d here, and cannot be in era %d", change.Prefix, era, change.Era)
		}
	case same && l.Histories[i].IsKept():
	case change.Action == wire.OpenPrefix:
		if same {
			l.Histories = slices.Concat(l.Histories[:i], l.Histories[i+1:])
		}
	case change.Action == wire.KeepPrefix && same && l.Epoch >= l.Histories[i].Still:
		l.Histories = slices.Clone(l.Histories)
		l.Histories[i].From = l.Epoch + 1
	default:
		return fmt.Errorf("the prefix %.80q has not stayed closed since it was checked: try again", change.Prefix)
	}
	return nil
}

func (l *Ledger) closePrefix(change *wire.HistoryChange) error {
	p := kept.Prefix{Prefix: change.Prefix, Era: change.Era, From: wire.NoEpoch}
	var all kept.Prefixes
	for _, h := range l.Histories {
		all = append(all, h.Prefix)
	}
	if err := append(all, p).Validate(); err != nil {
		return err
	}
	for _, s := range l.Shards {
		if s != nil && p.Separates(s.Lo, l.Epoch+1) {
			return fmt.Errorf("shard %d starts at %.80q, between a key and its versions, so choose another prefix",
				s.Shard, s.Lo)
		}
	}
	l.Histories = with(l.Histories, wire.History{Prefix: p, Closed: l.Epoch + 1, Still: l.Epoch + 1 + change.JudgedLag})
	slices.SortFunc(l.Histories, func(a, b wire.History) int { return cmp.Compare(a.Prefix.Prefix, b.Prefix.Prefix) })
	return nil
}

// separates reports whether a shard that starts at bound would break H3.
func (s *State) separates(bound []byte) bool {
	h := s.Histories.Of(bound, wire.NoEpoch)
	return h != nil && h.Separates(bound, s.Epoch+1)
}

// closedBy returns the newest epoch at which a prefix was closed that no earlier batch may now write.
func (s *State) closedBy() (epoch uint64) {
	for _, h := range s.Histories {
		if h.Still <= s.Epoch {
			epoch = max(epoch, h.Closed)
		}
	}
	return epoch
}
