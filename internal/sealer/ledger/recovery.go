package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps the recovery keys, and begins the ledger of a registry that they have handed over (B7, B8).

// appoint replaces the recovery keys. Sealers sign for those under the successions so far, and that signature cannot be taken
// back. So keys are dismissed only by a succession, in which the first sealer follows itself.
func (l *Ledger) appoint(a *wire.Appointment) error {
	if err := verify.ValidateRecoveryKeys(a.Keys); err != nil && len(a.Keys) > 0 {
		return err
	}
	given := a.Keys // They lie in the entry's memory.
	a = new(wire.Appointment)
	for _, key := range given {
		a.Keys = append(a.Keys, slices.Clone(key))
	}
	switch pending := l.Reseating; {
	case pending != nil && pending.Appoints != nil && pending.Appoints.Equal(a.Keys):
		return nil // The request was repeated.
	case pending != nil || l.Retirement != nil:
		return errors.New("the sealers are being changed: try again")
	case a.Equal(l.RecoveryKeys):
		return nil
	case len(l.RecoveryKeys) == 0:
		l.RecoveryKeys = a.Keys
		return nil
	}
	key, err := l.keyToSucceed()
	if err != nil {
		return err
	}
	l.Reseating = &Reseating{To: l.Sealers[0], Signer: [ed25519.PublicKeySize]byte(key.Sealers(l.Epoch)[0]), Appoints: a}
	l.Reseating.To.Tenure++
	return nil
}

// Charter returns what a restored registry must keep of s.
func (s *State) Charter(settings *wire.Settings, openingKey wire.Hash) *wire.Charter {
	charter := &wire.Charter{
		RegistryKey: s.RegistryKey, OpeningKey: openingKey, PageRecords: settings.PageRecords,
		EpochInterval: settings.EpochInterval, WindowEpochs: s.WindowEpochs, Merges: s.IDSeals > 0, Retention: s.Retention(),
		Revoked: s.Revoked, Histories: s.Histories, RecoveryKeys: s.RecoveryKeys,
	}
	for i := range s.Unsigned {
		if u := &s.Unsigned[i]; u.InForce() {
			charter.Unsigned = append(charter.Unsigned, u.Certificate)
		}
	}
	return charter
}

// beginLog moves a ledger that is being founded to the start of the root log that its key ends with. All that clients
// compare with what they have seen starts there, and so lies beyond whatever the earlier sealers have counted up to.
func (l *Ledger) beginLog(g *wire.Genesis) error {
	key, err := verify.ParseRegistryKey(g.RegistryKey)
	if err != nil {
		return err
	}
	chain := key.Successions()
	if len(chain) == 0 || chain[len(chain)-1].Handover == nil {
		return errors.New("ledger: a restored registry's key does not end with a hand-over")
	}
	last, r := chain[len(chain)-1], g.Restored
	if r.Base.Epoch != last.Handover.Base {
		return fmt.Errorf("ledger: the hand-over's base is epoch %d, and the state is that of epoch %d", last.Handover.Base, r.Base.Epoch)
	}
	l.Head, err = headAfter(r.Base, last.Epoch)
	l.MapVersion, l.Beat, l.judgedFrom, l.StepsFrom = last.Epoch, last.Epoch, last.Epoch, last.Epoch+1
	l.Revoked, l.Histories, l.RecoveryKeys = slices.Clone(r.Revoked), r.Histories, r.RecoveryKeys
	l.retention, l.epochInterval = &r.Retention, g.EpochInterval
	return err
}
