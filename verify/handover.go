package verify

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file checks the hand-over of a registry to a new root log. docs/protocol.md has the rules.

const (
	appointmentMagic = "shardroot appointment 1\n"
	handoverMagic    = "shardroot hand-over 1\n"
)

// LogEpochs is how many epochs each root log has for its own. A registry starts with log 0.
const LogEpochs = 1 << 40

// LogOf returns the number of the root log whose sealers make an epoch.
func LogOf(epoch uint64) uint64 { return epoch / LogEpochs }

// LogStart returns the first epoch of that log. Its root is the state that the log began with, and no seal's.
func LogStart(epoch uint64) uint64 { return epoch - epoch%LogEpochs }

// A Handover makes a [Succession] the start of a new root log, after the loss of a whole cluster. Recovery keys sign
// that succession in place of the sealers. The new log has the earlier leaves up to Base, and then empty ones up to its start.
type Handover struct {
	// Base is the last epoch that stays, and BaseTime the date of its root. All that was sealed after it is lost.
	Base     uint64
	BaseTime time.Time
	// RecoveryKeys are those that the last sealers had appointed, and Appointment has those sealers' signatures.
	RecoveryKeys []ed25519.PublicKey
	Appointment  []Signature
}

// AppointmentText returns what k's last sealers sign to appoint recovery keys. It covers
// every succession so far, so the next one ends the appointment for whoever knows of it.
func (k *RegistryKey) AppointmentText(recoveryKeys []ed25519.PublicKey) []byte {
	return k.textAfterChain(appointmentMagic, func(c *codec.C) { walkSealers(c, &recoveryKeys) })
}

// CheckAppointment returns nil only if most of k's last sealers have signed for the recovery keys.
func (k *RegistryKey) CheckAppointment(recoveryKeys []ed25519.PublicKey, signatures []Signature) error {
	if err := ValidateRecoveryKeys(recoveryKeys); err != nil {
		return invalid("%w", err)
	} else if err := checkMajority(k.Sealers(k.lastEpoch()), k.AppointmentText(recoveryKeys), signatures); err != nil {
		return invalid("the appointment of the recovery keys: %w", err)
	}
	return nil
}

// ValidateRecoveryKeys returns why keys cannot be appointed, or nil.
func ValidateRecoveryKeys(keys []ed25519.PublicKey) error {
	if validateSealers(keys) != nil {
		return fmt.Errorf("a registry has 1 to %d recovery keys, each a distinct Ed25519 key", MaxSealers)
	}
	return nil
}

// RecoveryHash returns what a [Statement] has for the appointed recovery keys. It is zero for none.
func RecoveryHash(keys []ed25519.PublicKey) (hash [sha256.Size]byte) {
	if len(keys) == 0 {
		return hash
	}
	return sha256.Sum256(codec.Append(nil, codec.Func(func(c *codec.C) { walkSealers(c, &keys) })))
}

// HandoverText returns what the recovery keys sign to make s, which has a Handover, the next succession of k.
func (k *RegistryKey) HandoverText(s *Succession) []byte {
	return k.textAfterChain(handoverMagic, s.walkTerms)
}

func (k *RegistryKey) checkHandover(s *Succession) error {
	h := s.Handover
	switch {
	case s.Epoch != LogStart(s.Epoch):
		return errors.New("a hand-over does not lead to the start of a root log")
	case k.IsLost(h.Base) || !k.beginsLog(LogOf(h.Base)):
		return errors.New("the base of a hand-over is no epoch of the registry's")
	}
	if err := k.CheckAppointment(h.RecoveryKeys, h.Appointment); err != nil {
		return err
	} else if err := checkMajority(h.RecoveryKeys, k.HandoverText(s), s.Signatures); err != nil {
		return fmt.Errorf("the recovery keys: %w", err)
	}
	return nil
}

// Log returns the number of the last root log that k knows.
func (k *RegistryKey) Log() uint64 { return LogOf(k.lastEpoch()) }

// beginsLog reports whether k knows the start of a log. Numbers may have been passed over.
func (k *RegistryKey) beginsLog(log uint64) bool {
	return log == 0 || slices.ContainsFunc(k.successions, func(s Succession) bool { return s.Epoch == log*LogEpochs })
}

// IsLost reports whether a hand-over that k knows has declared an epoch lost. If
// it was ever sealed, its root and its receipts still verify, but its writes are undone.
func (k *RegistryKey) IsLost(epoch uint64) bool { return k.lostBy(epoch, maxLogSize) }

// lostBy is IsLost by the hand-overs up to a later epoch.
func (k *RegistryKey) lostBy(epoch, later uint64) bool {
	for i := range k.successions {
		if s := &k.successions[i]; s.Handover != nil && s.Handover.Base < epoch && epoch < s.Epoch && s.Epoch <= later {
			return true
		}
	}
	return false
}

// Precedes reports whether k shows that the state of one epoch led to that of another, or is that.
func (k *RegistryKey) Precedes(earlier, later uint64) bool {
	return earlier <= later && (LogOf(earlier) == LogOf(later) || k.beginsLog(LogOf(later)) && !k.lostBy(earlier, later))
}

// Lost returns all the epochs that are lost, in ascending order. Each run ends where a root log starts.
func (k *RegistryKey) Lost() (lost []Run) {
	for _, s := range k.successions {
		if h := s.Handover; h != nil {
			lost = append(slices.DeleteFunc(lost, func(run Run) bool { return run.First > h.Base }), Run{h.Base + 1, s.Epoch})
		}
	}
	return lost
}

// EpochsBetween returns how many epochs lie between two, and are not lost.
func (k *RegistryKey) EpochsBetween(earlier, later uint64) uint64 {
	first := min(earlier+1, later)
	n := later - first
	for _, run := range k.Lost() {
		n -= min(max(run.End, first), later) - min(max(run.First, first), later)
	}
	return n
}

func (h *Handover) walkTerms(c *codec.C) {
	walkEpoch(c, &h.Base)
	walkTime(c, &h.BaseTime)
	walkSealers(c, &h.RecoveryKeys)
}

func (h *Handover) hasTermsOf(other *Handover) bool {
	if h == nil || other == nil {
		return h == other
	}
	return h.Base == other.Base && h.BaseTime.UnixMilli() == other.BaseTime.UnixMilli() && slices.EqualFunc(h.RecoveryKeys, other.RecoveryKeys, equalKeys)
}
