package ledger

import (
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps all that decides which archived epochs have expired, so that an archive that was down misses none of it.

func (l *Ledger) retain(to *wire.Retention) error {
	old := l.Retention()
	r := wire.Retention{For: unlessNegative(to.For, old.For), Hold: unlessNegative(to.Hold, old.Hold), DiskBytes: unlessNegative(to.DiskBytes, old.DiskBytes)}
	if r.For == 0 || r.Hold > wire.MaxHold {
		return fmt.Errorf("a retention is longer than zero, and a hold at most %v", wire.MaxHold)
	}
	if l.retention = &r; r.For > old.For && l.Format >= release.Five {
		outdone := func(earlier wire.PastRetention) bool { return earlier.For >= old.For }
		l.shorter = with(dropping(l.shorter, outdone), wire.PastRetention{For: old.For, Until: l.Epoch})
	}
	return nil
}

func unlessNegative[T ~int64](v, otherwise T) T {
	if v < 0 {
		return otherwise
	}
	return v
}

// isArchived reports whether an epoch that has left the window can be proven all the same.
func (s *State) isArchived(epoch uint64) bool {
	d := s.Directory()
	return !s.Provable(epoch) && len(s.Archives) > 0 && d.Whole(wire.KeyRange{}, 0).Has(epoch) && (s.Format < release.Five || !d.HasExpired(epoch))
}

// leaseArchived begins, renews or ends the lease of an epoch that only archives have.
func (l *Ledger) leaseArchived(lease *wire.Lease) error {
	others := dropping(l.leases, func(p wire.Pin) bool { return p.Holder == lease.Holder })
	switch {
	case lease.Epochs == 0 || l.Format < release.Five:
		l.leases = others
	case len(others) >= MaxPins*MaxPins:
		return fmt.Errorf("%d exports already hold archived epochs, which is the most", len(others))
	default:
		l.leases = with(others, wire.Pin{Holder: lease.Holder, Epoch: lease.Epoch, Until: l.Epoch + 1 + uint64(lease.Epochs)})
	}
	return nil
}

// ageArchivedLeases follows a seal. An interim one uses up none of a lease.
func (l *Ledger) ageArchivedLeases(interim bool) {
	if interim {
		l.leases = slices.Clone(l.leases)
		for i := range l.leases {
			l.leases[i].Until++
		}
	}
	l.leases = dropping(l.leases, func(p wire.Pin) bool { return p.Until <= l.Epoch })
}

func leasedEpochs(leases []wire.Pin) wire.EpochSet {
	var all []wire.Epochs
	for _, p := range leases {
		all = append(all, wire.Epochs{First: p.Epoch, End: p.Epoch + 1})
	}
	return wire.SetOf(all...)
}
