// Package session is one boot's standing with the sealers: what it has last heard from them,
// and the report that it is gathering for them. The node's other parts read the epoch here.
//
// A [Session] belongs to the node's loop, but for the methods that say otherwise.
package session

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node/home"
	"github.com/shardroot/shardroot/internal/node/keeping"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A Session is a node's standing with the sealers.
type Session struct {
	env      machine.Env
	self     wire.Peer
	boot     wire.Boot
	settings wire.Settings
	keeper   *keeping.Service
	link     *home.Link

	informed, late bool
	noticeAt       time.Duration
	// These are as in the newest notice.
	epoch, windowStart uint64
	beat               uint64
	judgedLag          atomic.Uint64
	interims           wire.Interims
	interim, archived  bool
	histories          wire.Histories
	revoked            pki.Revocations

	// root is the newest signed root, which is on its way to the keeper and the WAL (R14).
	root keeping.Root

	report wire.Report
}

// New returns the Session of a boot that has heard nothing. The keeper, unless nil, is given each new root.
func New(env machine.Env, self wire.Peer, boot wire.Boot, settings wire.Settings, keeper *keeping.Service) *Session {
	return &Session{env: env, self: self, boot: boot, settings: settings, keeper: keeper, link: home.New(self, boot, settings)}
}

// Self returns the node's name. Like the next four, it never changes, and any goroutine may call it.
func (s *Session) Self() wire.Peer { return s.self }

// Boot returns the name of this run of the node.
func (s *Session) Boot() wire.Boot { return s.boot }

// Settings returns the registry's settings, which must not be changed.
func (s *Session) Settings() *wire.Settings { return &s.settings }

// Interval returns the time between two regular seals.
func (s *Session) Interval() time.Duration { return s.settings.EpochInterval }

// EpochsIn returns how many epochs may be sealed in d.
func (s *Session) EpochsIn(d time.Duration) uint64 { return uint64(d / s.settings.SealGap()) }

// Informed reports whether a sealer's notice has come since this boot.
func (s *Session) Informed() bool { return s.informed }

// SinceNotice returns how long ago the last one came, or the process started.
func (s *Session) SinceNotice() time.Duration { return s.env.Now() - s.noticeAt }

// Late reports whether the next notice should have come.
func (s *Session) Late() bool { return s.env.Now() >= s.lateAt() }

func (s *Session) lateAt() time.Duration { return s.noticeAt + s.Interval() + s.Interval()/8 }

// TurnedLate reports that once for each notice.
func (s *Session) TurnedLate() bool {
	was := s.late
	s.late = s.Late()
	return s.late && !was
}

// Epoch returns the newest sealed epoch that the node has acted on, from a notice or by hearsay.
func (s *Session) Epoch() uint64 { return s.epoch }

// WindowStart returns the oldest epoch of the proof window.
func (s *Session) WindowStart() uint64 { return s.windowStart }

// Archived reports whether the registry has archives.
func (s *Session) Archived() bool { return s.archived }

// Interims returns which of the recent seals were interim ones.
func (s *Session) Interims() wire.Interims { return s.interims }

// BeatOf returns the beat of an epoch up to the newest. It is exact for any by which a batch can still be judged.
func (s *Session) BeatOf(epoch uint64) uint64 { return s.interims.BeatOf(epoch, s.epoch, s.beat) }

// Interim reports whether the newest notice was of an interim seal.
func (s *Session) Interim() bool { return s.interim }

// HalfBeat reports whether the newest epoch took half a beat, as an offbeat and the beat after it do.
func (s *Session) HalfBeat() bool { return s.epoch > 0 && len(s.interims.From(s.epoch-1)) > 0 }

// JudgedLag returns that of the newest notice. Any goroutine may call it.
func (s *Session) JudgedLag() uint64 { return s.judgedLag.Load() }

// Histories returns the closed and kept prefixes.
func (s *Session) Histories() wire.Histories { return s.histories }

// Revocations returns what the sealers had revoked by the newest epoch. Any goroutine may use it.
// A boot leads no shard before its first notice, so they need not be stored.
func (s *Session) Revocations() *pki.Revocations { return &s.revoked }

// Root returns the newest signed root that the node has had in any boot.
func (s *Session) Root() keeping.Root { return s.root }

// Statement returns the newest one that the node shows with its annex, or nil.
func (s *Session) Statement() []byte {
	if held := s.keeper.Statements().Annexed(); held != nil {
		return held.Signed
	}
	return nil
}

// Keeps reports whether the node is a keeper, or has been.
func (s *Session) Keeps() bool { return s.keeper.Keeps() }

// Logged tells that the newest epoch is on its way to the WAL.
func (s *Session) Logged() {
	if s.keeper != nil {
		s.keeper.Logged(s.epoch)
	}
}

// ReplayRoot takes a root from the WAL.
func (s *Session) ReplayRoot(epoch uint64, signed []byte) {
	if epoch >= s.root.Epoch {
		s.root = keeping.Root{Epoch: epoch, Signed: bytes.Clone(signed)}
	}
}

// Replayed follows the replay of the WAL, which has the newest root too, and the given statement unless that is nil.
func (s *Session) Replayed(statement []byte) {
	if s.keeper == nil {
		return
	}
	if s.keeper.Recall(statement); s.keeper.Newest().Epoch > s.root.Epoch {
		s.root = s.keeper.Newest()
	}
	s.storeRoot()
}

func (s *Session) takeRoot(m *wire.Notice) {
	assert.That(m.Epoch >= s.root.Epoch, "a node's newest root never goes back")
	s.root = keeping.Root{Epoch: m.Epoch, Signed: bytes.Clone(m.SignedRoot)}
	s.storeRoot()
}

func (s *Session) storeRoot() {
	if s.keeper != nil {
		s.keeper.Store(s.root)
	}
}

// Notice moves to the epoch of a sealer's notice and reports true, unless that is for another boot or is not new.
func (s *Session) Notice(from wire.Peer, m *wire.Notice) (taken bool) {
	if m.Boot == s.boot && s.informed && m.Epoch == s.epoch {
		s.link.Current(from)
	}
	// A sealer that is behind this node's own disk is not believed (R14).
	if m.Boot != s.boot || m.Epoch < s.root.Epoch || s.informed && m.Epoch <= s.epoch {
		return false
	}
	s.informed, s.late, s.noticeAt, s.interim = true, false, s.env.Now(), m.Interim
	s.judgedLag.Store(m.JudgedLag)
	s.archived = m.Archives
	s.epoch, s.beat, s.interims, s.windowStart = m.Epoch, m.Beat, m.Interims, m.WindowStart(&s.settings)
	s.link.Notice(from, m, s.noticeAt)
	if s.keeper != nil {
		s.keeper.Noticed(from, m)
	}
	s.takeRoot(m)
	s.report.Attestations = nil
	s.revoked.Extend(m.RevokedFrom, m.Revoked)
	if !slices.Equal(s.histories, m.Histories) {
		s.histories = m.Histories
	}
	return true
}

// Hearsay moves to the epoch of a notice that the node's peers have confirmed.
func (s *Session) Hearsay(m *wire.Notice) {
	assert.That(!s.informed, "a node that has had a notice does not go by hearsay")
	s.epoch, s.beat, s.interims, s.windowStart = m.Epoch, m.Beat, m.Interims, m.WindowStart(&s.settings)
	if m.Epoch > s.root.Epoch {
		s.takeRoot(m)
	}
}

// Revoked takes revocations that a sealer has sent between two notices.
func (s *Session) Revoked(m *wire.Revoked) {
	s.revoked.Extend(m.From, m.List)
	s.link.Hurry()
}
