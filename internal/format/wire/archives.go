package wire

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
)

// This file holds what the sealers know of the archives.

func init() { register(200, &ArchiveReport{}, &ArchivesRequest{}, &Archives{}, &HoldCost{}) }

// A KeyRange is the keys in [Lo, Hi). An empty Hi has no bound.
type KeyRange struct{ Lo, Hi []byte }

// Walk implements codec.Walker.
func (r *KeyRange) Walk(c *codec.C) {
	c.Bytes(&r.Lo)
	c.Bytes(&r.Hi)
}

// Has reports whether key lies in r.
func (r KeyRange) Has(key []byte) bool { return page.Within(key, r.Lo, r.Hi) }

// Overlaps reports whether some key lies in r and in [lo, hi).
func (r KeyRange) Overlaps(lo, hi []byte) bool { return page.Below(lo, r.Hi) && page.Below(r.Lo, hi) }

// Valid reports whether r has a key, and bounds no longer than one.
func (r KeyRange) Valid() bool {
	return page.Below(r.Lo, r.Hi) && max(len(r.Lo), len(r.Hi)) <= MaxKeyBytes
}

// Epochs are those from First up to End, which is not among them.
type Epochs struct{ First, End uint64 }

// Walk implements codec.Walker.
func (e *Epochs) Walk(c *codec.C) {
	codec.Uint(c, &e.First)
	codec.Uint(c, &e.End)
}

// Has reports whether epoch is one of e.
func (e Epochs) Has(epoch uint64) bool { return e.First <= epoch && epoch < e.End }

// An EpochSet ascends, and its parts are not empty and do not touch.
type EpochSet []Epochs

// SetOf returns the set of the epochs in any of parts.
func SetOf(parts ...Epochs) (set EpochSet) {
	for _, p := range slices.SortedFunc(slices.Values(parts), func(a, b Epochs) int { return cmp.Compare(a.First, b.First) }) {
		if n := len(set) - 1; n >= 0 && p.First <= set[n].End {
			set[n].End = max(set[n].End, p.End)
		} else if p.First < p.End {
			set = append(set, p)
		}
	}
	return set
}

// Walk implements codec.Walker.
func (s *EpochSet) Walk(c *codec.C) {
	if codec.List(c, (*[]Epochs)(s)); c.Decoding() && !slices.Equal(*s, SetOf(*s...)) {
		c.Fail("epochs out of order")
	}
}

// Has reports whether epoch is in s.
func (s EpochSet) Has(epoch uint64) bool {
	return slices.ContainsFunc(s, func(e Epochs) bool { return e.Has(epoch) })
}

// Lacks returns those of want that are not in s.
func (s EpochSet) Lacks(want Epochs) (lacked EpochSet) {
	for _, have := range s {
		if end := min(have.First, want.End); want.First < end {
			lacked = append(lacked, Epochs{want.First, end})
		}
		want.First = max(want.First, have.End)
	}
	if want.First < want.End {
		lacked = append(lacked, want)
	}
	return lacked
}

// Within returns those of s that are among want.
func (s EpochSet) Within(want Epochs) EpochSet { return s.Lacks(want).Lacks(want) }

// Without returns those of s that are not in other.
func (s EpochSet) Without(other EpochSet) (left EpochSet) {
	for _, part := range s {
		left = append(left, other.Lacks(part)...)
	}
	return left
}

// Among returns those of s that are in other too.
func (s EpochSet) Among(other EpochSet) EpochSet { return s.Without(s.Without(other)) }

// Joined returns s with its first parts made one, so that it has at most so many.
func (s EpochSet) Joined(parts int) EpochSet {
	if extra := len(s) - parts; extra > 0 {
		return append(EpochSet{{s[0].First, s[extra].End}}, s[extra+1:]...)
	}
	return s
}

// Forever is the Retention.For under which nothing expires.
const Forever = time.Duration(math.MaxInt64)

// MaxHold bounds Retention.Hold, since nodes and sealers pay for the window in memory.
const MaxHold = 24 * time.Hour

// A Retention says what the archives keep.
type Retention struct {
	For time.Duration
	// Hold is by how much the window may be lengthened for an archive that is behind.
	Hold time.Duration
	// DiskBytes, unless zero, is the most that each archive keeps, whatever For says.
	DiskBytes int64
}

// DefaultRetention is in force until an operator sets another.
var DefaultRetention = Retention{For: 30 * 24 * time.Hour, Hold: time.Hour}

// Walk implements codec.Walker.
func (r *Retention) Walk(c *codec.C) {
	codec.Int(c, &r.For)
	codec.Int(c, &r.Hold)
	codec.Int(c, &r.DiskBytes)
}

// A PastRetention was in force up to an epoch, and was then raised. What it had let expire stays so.
type PastRetention struct {
	For   time.Duration
	Until uint64
}

// Walk implements codec.Walker.
func (r *PastRetention) Walk(c *codec.C) {
	codec.Int(c, &r.For)
	codec.Uint(c, &r.Until)
}

// First returns the first epoch that r keeps by the count of epochs. By the roots' times it may keep more.
func (r PastRetention) First(epochInterval time.Duration) uint64 {
	if first := EpochsBack(r.Until, uint64(r.For/max(1, epochInterval))); IsSealed(first) {
		return first
	}
	return 0
}

// MaxReportedParts bounds the parts of ArchiveReport.Kept.
const MaxReportedParts = 256

// An ArchiveReport is what an archive says of itself to a sealer, which answers with Archives.
type ArchiveReport struct {
	Seen uint64 // the newest epoch that it knows of, which orders its reports
	Next uint64 // the epoch that it is to store next, for which the window stays open
	// The epochs before Expired have done so, for good. Oldest is the first that the disk budget leaves as well.
	Expired, Oldest uint64
	// Partial are those of Kept in which it lacks some shard.
	Kept, Partial EpochSet
	Bytes         int64
	// DamagedVolumes counts those that have failed a check, and have yet to be replaced.
	DamagedVolumes uint32
	// Full says that it waits for room on its disk, and OverBudget that the disk budget cuts the retention short.
	Full, OverBudget bool
	// StoredStatement is the epoch of the statement on its disk, or 1 if it has none.
	// It is zero only for an archive of an earlier release, which serves without a lease.
	StoredStatement uint64
	Backup          Backup
}

// A Backup says how far an archive's objects can bring its keys back.
type Backup struct {
	// InBucket says that they go to one. Otherwise they stay in a folder.
	InBucket bool
	// End is the epoch after the newest that they have whole, or zero.
	End uint64
	// Age is for how long the registry may have sealed writes that they lack.
	Age     time.Duration
	Trouble BackupTrouble
	// Charter is the hash of the one that they have, or zero.
	Charter Hash
}

// Walk implements codec.Walker.
func (b *Backup) Walk(c *codec.C) {
	c.Bool(&b.InBucket)
	codec.Uint(c, &b.End)
	codec.Int(c, &b.Age)
	codec.Uint(c, &b.Trouble)
	b.Charter.Walk(c)
}

// A BackupTrouble is what keeps a backup from being whole and new. Anyone may see it, so the details are only in the archive's log.
type BackupTrouble uint8

// The troubles, of which a report has the last that applies.
const (
	// BackupUnfinished means that the opening key, the charter or some earlier epochs have yet to be stored.
	BackupUnfinished BackupTrouble = iota + 1
	BackupFails
	BackupLacksRoom
	BucketAlters
	BucketRefuses
	BucketSilent
)

func (t BackupTrouble) String() string {
	names := [...]string{"", "unfinished", "fails", "no_room", "bucket_alters", "bucket_refuses", "bucket_silent"}
	if int(t) >= len(names) {
		t = BackupFails
	}
	return names[t]
}

// Walk implements codec.Walker.
func (r *ArchiveReport) Walk(c *codec.C) {
	for _, epoch := range []*uint64{&r.Seen, &r.Next, &r.Expired, &r.Oldest} {
		codec.Uint(c, epoch)
	}
	r.Kept.Walk(c)
	if r.Partial.Walk(c); max(len(r.Kept), len(r.Partial)) > MaxReportedParts {
		c.Fail("too many gaps")
	}
	codec.Int(c, &r.Bytes)
	codec.Uint(c, &r.DamagedVolumes)
	c.Bool(&r.Full)
	if c.Bool(&r.OverBudget); release.Six.In(c) {
		codec.Uint(c, &r.StoredStatement)
		r.Backup.Walk(c)
	}
}

// Complete returns the epochs in which the archive has all its shards.
func (r *ArchiveReport) Complete() EpochSet { return r.Kept.Without(r.Partial) }

// An ArchiveInfo is one archive, with the last report that the log has committed.
type ArchiveInfo struct {
	PeerInfo
	// Keys is its range. At each epoch it keeps the shards that overlap it, whole.
	Keys   KeyRange
	Joined uint64 // the start of the window when it joined
	ArchiveReport
	// Reached is the highest Next that it has reported, from which its hold is counted. It is zero before format 6.
	Reached uint64
	// Of the epochs since its report, and of those that it is behind, so many were interim seals and took no time.
	// Only Archives has these.
	SilentInterims, HoldInterims uint64
}

// Walk implements codec.Walker.
func (a *ArchiveInfo) Walk(c *codec.C) {
	a.PeerInfo.Walk(c)
	a.Keys.Walk(c)
	codec.Uint(c, &a.Joined)
	a.ArchiveReport.Walk(c)
}

// An ArchiveChange is the part of an Amendment that is about archives.
type ArchiveChange struct {
	// EpochInterval is the registry's. The sealer that offers the change sets it, since no ledger is founded with it.
	EpochInterval time.Duration
	// Keys is the range for an Invite whose Place has the ID NewArchive.
	Keys KeyRange
	// Retain replaces the parts of the retention that it does not leave negative.
	Retain *Retention
	// Report is that of the archive From.
	Report *ArchiveReport
	From   Peer
	// Release brings the window back to its usual length, because others have the held epochs, or the sealers have no room.
	Release bool
	// Shown, unless zero, is the epoch of a statement that the former lessor From has stored.
	Shown uint64
}

// Walk implements codec.Walker.
func (a *ArchiveChange) Walk(c *codec.C) {
	codec.Int(c, &a.EpochInterval)
	a.Keys.Walk(c)
	codec.Optional(c, &a.Retain)
	codec.Optional(c, &a.Report)
	codec.Uint(c, &a.From)
	if c.Bool(&a.Release); release.Six.In(c) {
		codec.Uint(c, &a.Shown)
	}
}

// An ArchivesRequest asks a sealer for Archives.
type ArchivesRequest struct{}

// Walk implements codec.Walker.
func (*ArchivesRequest) Walk(*codec.C) {}

// Archives lists the archives as of an epoch.
type Archives struct {
	Epoch, WindowStart uint64
	EpochInterval      time.Duration
	Retention          Retention
	All                []ArchiveInfo
	// Seats, unless nil, tells an archive who the sealers now are, as a notice tells a node.
	Seats *Introduction
	// Shorter are the earlier retentions, oldest first, that were shorter than each later one.
	Shorter []PastRetention
	// Leased are the archived epochs that operators are exporting. They do not expire meanwhile.
	Leased EpochSet
}

// Walk implements codec.Walker.
func (d *Archives) Walk(c *codec.C) {
	codec.Uint(c, &d.Epoch)
	codec.Uint(c, &d.WindowStart)
	codec.Int(c, &d.EpochInterval)
	d.Retention.Walk(c)
	codec.List(c, &d.All)
	codec.Optional(c, &d.Seats)
	codec.List(c, &d.Shorter)
	d.Leased.Walk(c)
	for i := range d.All {
		codec.Uint(c, &d.All[i].SilentInterims)
		codec.Uint(c, &d.All[i].HoldInterims)
	}
	if release.Six.In(c) {
		for i := range d.All {
			codec.Uint(c, &d.All[i].Reached)
		}
	}
}

// Expired returns the epoch before which some archive has let all expire, though others may
// still list them. No archive is believed about more than a retention allows.
func (d *Archives) Expired() uint64 {
	var reported uint64
	for i := range d.All {
		reported = max(reported, d.All[i].Expired)
	}
	return min(reported, d.mayExpire())
}

// mayExpire returns the epoch before which some retention has let all expire, by the count of epochs.
func (d *Archives) mayExpire() uint64 {
	allowed := PastRetention{d.Retention.For, d.Epoch}.First(d.EpochInterval)
	for _, r := range d.Shorter {
		allowed = max(allowed, r.First(d.EpochInterval))
	}
	return allowed
}

// From returns the epochs that an archive is to keep, if it has given up those before oldest.
func (d *Archives) From(oldest uint64) EpochSet {
	return SetOf(append(slices.Clone(d.Leased), Epochs{oldest, NoEpoch})...)
}

// HasExpired reports whether an epoch is before Expired, and has no lease.
func (d *Archives) HasExpired(epoch uint64) bool { return epoch < d.Expired() && !d.Leased.Has(epoch) }

// Find returns an archive, or nil.
func (d *Archives) Find(p Peer) *ArchiveInfo {
	if i := slices.IndexFunc(d.All, func(a ArchiveInfo) bool { return a.ID == p }); i >= 0 {
		return &d.All[i]
	}
	return nil
}

// ReportEpochs is the longest span between an archive's reports. It counts as down after three such spans, and reportSlack.
const ReportEpochs, reportSlack = 4, 5 * time.Second

// Up reports whether a has been heard from lately.
func (d *Archives) Up(a *ArchiveInfo) bool {
	return a.Seen+a.SilentInterims+3*ReportEpochs+uint64(reportSlack/max(1, d.EpochInterval)) >= d.Epoch
}

// Lag returns how many sealed epochs a has yet to store.
func (d *Archives) Lag(a *ArchiveInfo) uint64 { return d.Epoch + 1 - min(a.Next, d.Epoch+1) }

// BackupAge returns the Age of a's backup. Once a is down, that grows by the epochs since its report.
func (d *Archives) BackupAge(a *ArchiveInfo) time.Duration {
	if d.Up(a) {
		return a.Backup.Age
	}
	return a.Backup.Age + time.Duration(d.Epoch-a.Seen-a.SilentInterims)*d.EpochInterval
}

// OldestBackup returns the greatest age among the keys of each one's newest backup. Where
// some archive of the keys has a bucket, a folder does not count. It leaves out keys without an archive.
func (d *Archives) OldestBackup() (oldest time.Duration) {
	for _, piece := range d.Pieces(KeyRange{}) {
		var best *ArchiveInfo
		for i := range d.All {
			if a := &d.All[i]; a.Keys.Has(piece.Lo) && (best == nil || a.Backup.InBucket && !best.Backup.InBucket ||
				a.Backup.InBucket == best.Backup.InBucket && d.BackupAge(a) < d.BackupAge(best)) {
				best = a
			}
		}
		if best != nil {
			oldest = max(oldest, d.BackupAge(best))
		}
	}
	return oldest
}

// Gaps returns the epochs in which a lacks something that it no longer asks the nodes for. Those from before it
// joined count only if it has earlier ones, and no other archive can give them: it has then inherited a gap.
func (d *Archives) Gaps(a *ArchiveInfo) EpochSet {
	complete := a.Complete()
	gaps := complete.Lacks(Epochs{max(a.Joined, a.Oldest), max(a.Next, d.WindowStart)})
	if len(a.Kept) > 0 {
		for _, lacked := range complete.Lacks(Epochs{max(a.Kept[0].First, a.Oldest), a.Joined}) {
			gaps = append(gaps, d.Whole(a.Keys, a.ID).Lacks(lacked)...)
		}
	}
	return SetOf(gaps...)
}

// Keeping returns the archives that may have key as of an epoch, first those that are up and lack nothing of it.
func (d *Archives) Keeping(key []byte, epoch uint64) []PeerInfo {
	if d.HasExpired(epoch) {
		return nil
	}
	var up, down []PeerInfo
	for i := range d.All {
		switch a := &d.All[i]; {
		case !a.Keys.Has(key) || !a.Kept.Has(epoch):
		case d.Up(a) && !a.Partial.Has(epoch):
			up = append(up, a.PeerInfo)
		default:
			down = append(down, a.PeerInfo)
		}
	}
	first := int(epoch % uint64(max(1, len(up)))) // The readers of one epoch share one archive's work.
	return slices.Concat(up[first:], up[:first], down)
}

// MayHave reports whether an archive that is up keeps a shard's keys at some epoch since its cut was sealed.
func (d *Archives) MayHave(shard KeyRange, sealed uint64) bool {
	return slices.ContainsFunc(d.All, func(a ArchiveInfo) bool {
		return d.Up(&a) && a.Keys.Overlaps(shard.Lo, shard.Hi) && len(a.Kept.Within(Epochs{sealed, NoEpoch})) > 0
	})
}

// Pieces cuts keys at the bounds of the archives' ranges, so that each archive has all of a piece or none.
func (d *Archives) Pieces(keys KeyRange) (pieces []KeyRange) {
	for {
		piece := keys
		for i := range d.All {
			for _, bound := range [][]byte{d.All[i].Keys.Lo, d.All[i].Keys.Hi} {
				if bytes.Compare(bound, piece.Lo) > 0 {
					piece.Hi = page.MinBound(piece.Hi, bound)
				}
			}
		}
		if pieces, keys.Lo = append(pieces, piece), piece.Hi; bytes.Equal(piece.Hi, keys.Hi) {
			return pieces
		}
	}
}

// Whole returns the epochs at which the archives, leaving one out, have all of keys among them.
func (d *Archives) Whole(keys KeyRange, without Peer) EpochSet {
	return d.covered(keys, without, (*ArchiveReport).Complete)
}

// Stored is Whole, with the epochs in which they lack the records of some shard. They still have its commitment.
func (d *Archives) Stored(keys KeyRange, without Peer) EpochSet {
	return d.covered(keys, without, func(r *ArchiveReport) EpochSet { return r.Kept })
}

func (d *Archives) covered(keys KeyRange, without Peer, has func(*ArchiveReport) EpochSet) EpochSet {
	always := Epochs{End: NoEpoch}
	var lacked []Epochs
	for _, piece := range d.Pieces(keys) {
		var kept []Epochs
		for i := range d.All {
			if a := &d.All[i]; a.ID != without && a.Keys.Has(piece.Lo) {
				kept = append(kept, has(&a.ArchiveReport)...)
			}
		}
		lacked = append(lacked, SetOf(kept...).Lacks(always)...)
	}
	return SetOf(lacked...).Lacks(always)
}

// Copies returns in how many failure domains an archive that is up follows key.
func (d *Archives) Copies(key []byte) int {
	domains := map[string]bool{}
	for i := range d.All {
		if a := &d.All[i]; a.Keys.Has(key) && d.Up(a) && !a.Full {
			domains[cmp.Or(a.Domain, a.ID.String())] = true
		}
	}
	return len(domains)
}
