package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// This file keeps the archives, and holds the window open for those that are behind (R18).

// MaxArchives bounds a list that nodes fetch whole.
const MaxArchives = 1024

// Archiving is the part of a State that is about archives. Its lists are replaced and never changed.
type Archiving struct {
	Archives []Archive // by ascending number
	// ArchivesJoined counts all that ever did, so that no number is used again.
	ArchivesJoined uint32
	// HeldEpochs is by how much the window is longer than usual.
	HeldEpochs uint64

	retention     *wire.Retention // nil for the default
	epochInterval time.Duration
	shorter       []wire.PastRetention // as in wire.Archives
	leases        []wire.Pin           // of archived epochs
	removedEpoch  uint64               // when an archive was last removed
}

// An Archive is one archive's record.
type Archive struct {
	wire.ArchiveInfo
	// interims counts the interim seals since it fell behind the usual window. They use up none of the hold.
	interims uint64
}

// Walk implements codec.Walker.
func (a *Archive) Walk(c *codec.C) {
	a.ArchiveInfo.Walk(c)
	codec.Uint(c, &a.interims)
}

func (s *State) walkArchiving(c *codec.C) {
	codec.List(c, &s.Archives)
	codec.Uint(c, &s.ArchivesJoined)
	codec.Uint(c, &s.HeldEpochs)
	codec.Optional(c, &s.retention)
	codec.Int(c, &s.epochInterval)
	for i := range s.Invitations {
		s.Invitations[i].Keys.Walk(c)
	}
	if release.Five.In(c) {
		codec.Uint(c, &s.removedEpoch)
		codec.List(c, &s.shorter)
		codec.List(c, &s.leases)
	}
	for i := 0; release.Six.In(c) && i < len(s.Archives); i++ {
		codec.Uint(c, &s.Archives[i].Reached)
	}
}

// Retention returns what the archives keep.
func (s *State) Retention() wire.Retention { return *cmp.Or(s.retention, &wire.DefaultRetention) }

// Unheld returns s as it would be if the hold ended now. The result may only be read.
func (s *State) Unheld() *State {
	unheld := *s
	unheld.HeldEpochs = 0
	return &unheld
}

// Directory returns the archives as nodes, operators and they themselves are told of them.
func (s *State) Directory() *wire.Archives {
	d := &wire.Archives{Epoch: s.Epoch, WindowStart: s.WindowStart(), EpochInterval: s.epochInterval, Retention: s.Retention()}
	d.Shorter, d.Leased = s.shorter, leasedEpochs(s.leases)
	usual := s.Interims.Back(s.Epoch, s.WindowEpochs)
	for _, a := range s.Archives {
		if s.Format >= release.Five {
			a.SilentInterims = uint64(len(s.Interims.From(a.Seen + 1)))
			a.HoldInterims = a.interims + uint64(len(s.Interims.From(max(a.Next, a.Reached, usual))))
		}
		d.All = append(d.All, a.ArchiveInfo)
	}
	return d
}

func (s *State) archive(p wire.Peer) int {
	return slices.IndexFunc(s.Archives, func(a Archive) bool { return a.ID == p })
}

// editArchive returns a record that may be changed.
func (l *Ledger) editArchive(i int) *Archive {
	l.Archives = slices.Clone(l.Archives)
	return &l.Archives[i]
}

func (l *Ledger) changeArchiving(change *wire.ArchiveChange, invite *wire.Invite) error {
	if change.EpochInterval <= 0 {
		return errors.New("a change to the archives needs the epoch interval")
	}
	if l.epochInterval = change.EpochInterval; change.Release {
		l.HeldEpochs = 0
	}
	if invite != nil {
		if !change.Keys.Valid() || invite.Place.ID != wire.NewArchive {
			return fmt.Errorf("an archive's range must start before it ends, with keys of at most %d bytes", wire.MaxKeyBytes)
		}
		l.Invitations = slices.Clone(l.Invitations)
		l.Invitations[l.invitation(invite.Digest)].Keys = wire.KeyRange{Lo: bytes.Clone(change.Keys.Lo), Hi: bytes.Clone(change.Keys.Hi)}
	}
	if i := l.archive(change.From); i >= 0 && change.Report != nil {
		if r := change.Report; r.Seen >= l.Archives[i].Seen && r.Seen <= l.Epoch && r.Next <= l.Epoch+1 {
			a := l.editArchive(i)
			if l.Format >= release.Six {
				a.Reached = max(a.Reached, a.Next, r.Next)
			}
			a.ArchiveReport = *r
		}
	}
	if change.Shown != 0 {
		l.noteShown(change.From, change.Shown)
	}
	if change.Retain == nil {
		return nil
	}
	return l.retain(change.Retain)
}

// addArchive admits an archive, whose history begins with the window. It returns the archive's name.
func (l *Ledger) addArchive(place wire.PeerInfo, keys wire.KeyRange) (wire.Peer, error) {
	if len(l.Archives) >= MaxArchives {
		return 0, fmt.Errorf("a registry has at most %d archives", MaxArchives)
	}
	l.ArchivesJoined++
	place.ID = wire.Archive(int(l.ArchivesJoined))
	start := l.WindowStart()
	l.Archives = with(l.Archives, Archive{ArchiveInfo: wire.ArchiveInfo{
		PeerInfo: place, Keys: keys, Joined: start, ArchiveReport: wire.ArchiveReport{Seen: l.Epoch, Next: start},
	}})
	if l.Format >= release.Six {
		l.editArchive(len(l.Archives) - 1).StoredStatement = max(1, l.Epoch)
	}
	return place.ID, nil
}

// convertArchives gives the archives of an earlier format the failure domains of their hosts. Each counts as being on a lease
// only by its own report, since until then it may still run a release that serves without a lease.
func (l *Ledger) convertArchives() {
	for i := range l.Archives {
		l.settleHost(placement.LocationOf(l.Archives[i].PeerInfo).Host)
	}
}

// removeArchive revokes an archive's key. Without force, others that are up and undamaged must have all that it has,
// and must have said so in the epoch since or later.
func (l *Ledger) removeArchive(p wire.Peer, force bool, since uint64) error {
	i := l.archive(p)
	if i < 0 && p != wire.NewArchive && p.Number() <= int(l.ArchivesJoined) {
		return nil // The request was repeated.
	} else if i < 0 {
		return fmt.Errorf("there is no archive called %v", p)
	}
	if !force && since != 0 && l.removedEpoch >= since {
		return errors.New("another archive was removed meanwhile, and may have been the one that vouched for this: try again")
	}
	a, all := &l.Archives[i], l.Directory()
	err := l.CanSpareArchive(p, func(other *wire.ArchiveInfo) *wire.ArchiveReport {
		if !all.Up(other) || l.Format >= release.Five && other.Seen < since {
			return nil
		}
		return &other.ArchiveReport
	})
	if err != nil && !force {
		return err
	}
	if !l.IsRevoked(a.Key) {
		l.addRevocation(a.Key)
	}
	l.Archives = slices.Concat(l.Archives[:i], l.Archives[i+1:])
	if l.Format >= release.Five {
		l.removedEpoch = l.Epoch
	}
	return nil
}

// OnlyIn returns the epochs in which the archive p has keys that no undamaged other has.
// said returns the report that counts of each, or nil.
func (s *State) OnlyIn(p wire.Peer, said func(*wire.ArchiveInfo) *wire.ArchiveReport) wire.EpochSet {
	i := s.archive(p)
	if i < 0 {
		return nil
	}
	var sound wire.Archives
	var oldest uint64 // Each archive lets epochs expire at its own moment.
	for _, other := range s.Directory().All {
		oldest = max(oldest, other.Expired)
		if r := said(&other); r != nil && r.DamagedVolumes == 0 {
			other.ArchiveReport = *r
			sound.All = append(sound.All, other)
			oldest = max(oldest, r.Expired)
		}
	}
	a := &s.Archives[i]
	alone := a.Kept.Among(s.Directory().From(oldest)).Without(sound.Whole(a.Keys, p))
	if s.Format < release.Five {
		return alone
	}
	// Where p lacks a shard, no other need ever be whole. Those vouch for such an epoch only if they lack nothing that p has.
	return alone.Without(a.Partial.Among(sound.Stored(a.Keys, p)))
}

// CanSpareArchive returns an error if OnlyIn has an epoch that has left the window.
func (s *State) CanSpareArchive(p wire.Peer, said func(*wire.ArchiveInfo) *wire.ArchiveReport) error {
	if alone := s.OnlyIn(p, said).Within(wire.Epochs{End: s.WindowStart()}); len(alone) > 0 {
		return fmt.Errorf("only %v has some keys as of epochs %d to %d, leaving out archives that are down or damaged: "+
			"wait until another has them, or give them up with --force", p, alone[0].First, alone[0].End-1)
	}
	return nil
}

// holdWindow follows a seal, before which the window started at start. It keeps the epoch from which each
// archive is to go on, until the hold has passed. The start never moves back.
//
// The hold is counted from the furthest that an archive has ever got. One that says less has an old disk, or cannot
// read all of it, and then needs the held epochs all the more.
func (l *Ledger) holdWindow(start uint64, interim bool) {
	usual := l.Interims.Back(l.Epoch, l.WindowEpochs)
	held := usual
	for i, a := range l.Archives {
		base, furthest := max(a.Next, 1)-1, max(a.Next, a.Reached, 1)-1
		if furthest >= usual && a.interims > 0 {
			l.editArchive(i).interims = 0
		} else if furthest < usual && interim {
			l.editArchive(i).interims++
		}
		if furthest+uint64(l.Retention().Hold/max(1, l.epochInterval))+l.Archives[i].interims >= usual {
			held = min(held, max(base, start))
		}
	}
	l.HeldEpochs = usual - held
}
