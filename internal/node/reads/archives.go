package reads

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file sends the readers of past epochs to the archives. A notice says only whether
// there are any, so their list is fetched as the map is: when needed, and slowly in any case.

const (
	// All nodes together fetch the list once in archivesGap for the readers that it serves well.
	archivesGap = 2 * time.Millisecond
	// minArchivesRest is the shortest pause of KeepArchives, once it has the list.
	minArchivesRest = time.Minute
	// archivesFile has the list beside the map, for a node that starts while no sealer answers.
	archivesFile = "archives"
)

type archiveList struct {
	current  atomic.Pointer[fetchedArchives]
	fetching sync.Mutex
}

type fetchedArchives struct {
	*wire.Archives
	during uint64 // this node's epoch
	at     time.Time
}

func (s *Service) fetchArchives(ask func(*Service, wire.Message) (*wire.Archives, error)) (*wire.Archives, error) {
	epoch := s.view.Load().epoch
	d, err := ask(s, &wire.ArchivesRequest{})
	if err == nil {
		s.archives.current.Store(&fetchedArchives{d, epoch, s.cfg.Now()})
	}
	return d, err
}

// KeepArchives fetches the list, so that there is one when no sealer answers. It returns when to call it again.
func (s *Service) KeepArchives() time.Duration {
	if s.view.Load().archived {
		if d, err := s.fetchArchives(askPatiently[*wire.Archives]); err == nil {
			_ = s.writeMessage(archivesFile, d) // The next call tries again.
			return max(minArchivesRest, time.Duration(s.nodeCount())*mapGap)
		}
	}
	return max(minMapRest, s.FirstMapDelay())
}

// AwaitArchives waits until the registry has some, and reports false once ctx has ended.
func (s *Service) AwaitArchives(ctx context.Context) bool {
	return s.awaitView(ctx, func(v *view) bool { return v.archived })
}

// Archives returns the list of archives, which is empty if there are none. The caller must not change it.
func (s *Service) Archives() (*wire.Archives, error) {
	if f := s.archives.current.Load(); f != nil && s.cfg.Now().Sub(f.at) < statusLifetime {
		return f.Archives, nil
	}
	return s.archivesFor(s.view.Load().epoch)
}

// WindowEpochs returns the usual length of the window.
func (s *Service) WindowEpochs() uint64 { return s.cfg.Settings.WindowEpochs }

// HeldFor names the archives for which the window is held open, as far as this node can tell. Any number of refusals may ask.
func (s *Service) HeldFor() (names []string) {
	if f := s.archives.current.Load(); f == nil || s.cfg.Now().Sub(f.at) > archivesGap*time.Duration(s.nodeCount()) {
		_, _ = s.Archives() // An older list will do.
	}
	f := s.archives.current.Load()
	for i := 0; f != nil && s.view.Load().archived && i < len(f.All); i++ {
		if f.HoldsWindow(&f.All[i], s.WindowEpochs()) {
			names = append(names, f.All[i].ID.String())
		}
	}
	return names
}

// archivesFor returns a list that is new enough to say who has an epoch, or else the newest that can be had.
func (s *Service) archivesFor(epoch uint64) (*wire.Archives, error) {
	v, l := s.view.Load(), &s.archives
	if !v.archived {
		return new(wire.Archives), nil
	}
	serves := func(f *fetchedArchives) bool {
		return f != nil && (f.during >= v.epoch && epoch < f.WindowStart || s.overdue(v) ||
			s.cfg.Now().Sub(f.at) < archivesGap*time.Duration(s.nodeCount()) && epoch < f.WindowStart)
	}
	if f := l.current.Load(); serves(f) {
		return f.Archives, nil
	}
	before := l.current.Load()
	l.fetching.Lock()
	defer l.fetching.Unlock()
	if f := l.current.Load(); f != before {
		return f.Archives, nil
	}
	d, err := s.fetchArchives(ask[*wire.Archives])
	if err != nil && before != nil {
		return before.Archives, nil
	}
	return d, err
}

// storedArchives returns the list on the disk, or an empty one. It may be of any age, so it never shows that an epoch is gone.
func (s *Service) storedArchives() *wire.Archives {
	stored, err := readPast(s, func() (wire.Message, error) {
		var e wire.Envelope
		err := s.readFile(archivesFile, &e)
		return e.Message, err
	})
	if d, ok := stored.(*wire.Archives); ok && err == nil {
		return d
	}
	return new(wire.Archives)
}

// ArchivesWith returns where a list says to ask about key at an epoch.
// If the epoch was still in the window then, it names those that were following.
func ArchivesWith(d *wire.Archives, key []byte, epoch uint64) (nodes []httpwire.Node) {
	peers := d.Keeping(key, epoch)
	if epoch >= d.WindowStart {
		for i := range d.All {
			if a := &d.All[i]; a.Keys.Has(key) && a.Next >= d.WindowStart && a.Next <= epoch {
				peers = append(peers, a.PeerInfo)
			}
		}
	}
	for _, p := range peers[:min(len(peers), maxSuggestions)] {
		nodes = append(nodes, httpwire.NodeOf(p))
	}
	return nodes
}

// LandingAfter returns where key can be read again, after an epoch that is gone.
func LandingAfter(d *wire.Archives, windowStart uint64, key []byte, epoch uint64) httpwire.Landing {
	next := httpwire.Landing{Epoch: max(windowStart, epoch+1), Expiring: true}
	expired := d.Expired()
	later := wire.Epochs{First: max(epoch+1, expired), End: wire.NoEpoch}
	for i := range d.All {
		a := &d.All[i]
		if kept := a.Kept.Within(later); a.Keys.Has(key) && len(kept) > 0 && kept[0].First <= next.Epoch {
			next = httpwire.Landing{Epoch: kept[0].First, Expiring: kept[0].First <= max(a.Oldest, expired)}
		}
	}
	return next
}

// orArchived returns err, unless that says that epoch has left the window and some archive
// has it. It refers with not_held, since clients take outside_window for the last word.
func (s *Service) orArchived(err error, epoch uint64, key []byte) error {
	refusal, ok := errors.AsType[*httpwire.Error](err)
	if !ok || refusal.Code != httpwire.OutsideWindow {
		return err
	}
	d, unknown := s.archivesFor(epoch)
	if unknown != nil {
		d = s.storedArchives()
	}
	if nodes := ArchivesWith(d, key, epoch); len(nodes) > 0 {
		refusal = httpwire.Errorf(httpwire.NotHeld, "epoch %d has left the window, and only archives have it", epoch)
		refusal.Nodes = nodes
		return refusal
	} else if unknown != nil {
		return unknown
	}
	gone := *refusal
	if gone.Next = LandingAfter(d, s.view.Load().windowStart, key, epoch); len(d.All) > 0 {
		gone.Message += ", and no archive has it"
	}
	return &gone
}

// orArchivedWhole is orArchived for a question about all shards, which the first key's archives gather from the others.
func (s *Service) orArchivedWhole(err error, epoch uint64) error {
	referral := s.orArchived(err, epoch, nil)
	if f := s.archives.current.Load(); f != nil && epoch < f.WindowStart && !f.Stored(wire.KeyRange{}, 0).Has(epoch) {
		return err
	}
	return referral
}

// andArchives adds the archives to a refusal's nodes, since every holder may lack an epoch of the window.
func (s *Service) andArchives(err error, epoch uint64, key []byte) error {
	refusal, ok := errors.AsType[*httpwire.Error](err)
	if f, v := s.archives.current.Load(), s.view.Load(); ok && f != nil && v.archived && epoch+recentEpochs <= v.epoch {
		refusal.Nodes = slices.Concat(refusal.Nodes, ArchivesWith(f.Archives, key, epoch))
	}
	return err
}

func (s *Service) archiveAddress(p wire.Peer) (httpwire.Node, bool) {
	if f := s.archives.current.Load(); f != nil && f.Find(p) != nil {
		return httpwire.NodeOf(f.Find(p).PeerInfo), true
	}
	return httpwire.Node{}, false
}
