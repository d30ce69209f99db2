// Package handover is a model of the hand-over of a registry to a new root log. See README.md.
package handover

import (
	"fmt"
	"slices"
)

// logEpochs stands for 2^40.
const logEpochs = 100

// A Flaw leaves one rule out. The search must find what each costs.
type Flaw string

// The flaws.
const (
	None              Flaw = ""
	NoJump            Flaw = "the new log goes on from the base's epoch"
	NoBoundary        Flaw = "sealers may sign the epochs of a later log"
	NoNote            Flaw = "a recovery key does not note what it has signed"
	NoClaim           Flaw = "the bucket takes a second claim of one name"
	NamedByNewLog     Flaw = "a claim is named by the log that it begins"
	EarlyRelease      Flaw = "the new sealers' folders are whole before the claim is stored"
	ForgetsAttempts   Flaw = "a second attempt leaves the first one's hand-over out"
	AnyAppointer      Flaw = "an appointment by any sealers of the chain will do"
	UnboundChain      Flaw = "an appointment does not cover the successions"
	QuietRotation     Flaw = "recovery keys change without a succession"
	OneKey            Flaw = "one recovery key is enough"
	ForsakesLinks     Flaw = "a hand-over may replace successions that the reader knows"
	NoFloor           Flaw = "an earlier log may give the latest root"
	SilentLoss        Flaw = "a reader that is past the base follows without a word"
	NoProofAtBase     Flaw = "a reader at or before the base asks for no proof"
	RefusesPastBase   Flaw = "a reader that is past the base refuses"
	UnsignedBase      Flaw = "the recovery keys do not sign the base"
	SelfAppointedKeys Flaw = "a hand-over needs no appointment"
)

// A root is an epoch and whatever the sealers put there.
type root struct {
	epoch int
	value string
}

// A link is a succession or a hand-over. A signature is the name of whoever made it, beside what it covers.
type link struct {
	epoch   int
	sealers string
	by      string // of a succession

	appointment *appointment // of a hand-over, like the rest
	base        int          // the last epoch that stays
	signedBase  int
	approvals   int // by the keys in the appointment, of three
}

type appointment struct {
	by, keys string
	over     string // the chain
}

// A chain is the successions and hand-overs of a registry key.
type chain []link

const founders = "S0"

func (c chain) sealers(epoch int) string {
	for _, l := range slices.Backward(c) {
		if l.epoch <= epoch {
			return l.sealers
		}
	}
	return founders
}

func (c chain) lastEpoch() int {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].epoch
}

func (c chain) last() string { return c.sealers(c.lastEpoch()) }

func (c chain) with(l link) chain { return append(slices.Clip(c), l) }

func (c chain) String() (id string) {
	for _, l := range c {
		if id += fmt.Sprintf("%s@%d", l.sealers, l.epoch); l.appointment != nil {
			id += fmt.Sprintf("<%d", l.base)
		}
		id += " "
	}
	return id
}

func (c chain) startsWith(other chain) bool {
	return len(c) >= len(other) && c[:len(other)].String() == other.String()
}

// lost reports whether a hand-over has declared an epoch lost.
func (c chain) lost(epoch int) bool {
	return slices.ContainsFunc(c, func(l link) bool { return l.appointment != nil && l.base < epoch && epoch < l.epoch })
}

// sound is the verifier's check of a whole chain.
func (c chain) sound(flaw Flaw) bool {
	for i, l := range c {
		before, a := c[:i], l.appointment
		switch {
		case l.epoch <= before.lastEpoch() && flaw != NoJump:
			return false
		case a == nil:
			if l.by != before.last() || l.epoch/logEpochs != before.lastEpoch()/logEpochs && flaw != NoBoundary {
				return false
			}
		case l.approvals < 2 && (flaw != OneKey || l.approvals == 0), l.base != l.signedBase && flaw != UnsignedBase:
			return false
		case flaw == SelfAppointedKeys:
		case flaw == AnyAppointer:
			if a.by != founders && !slices.ContainsFunc(before, func(l link) bool { return l.sealers == a.by }) {
				return false
			}
		case a.by != before.last(), a.over != before.String() && flaw != UnboundChain:
			return false
		}
	}
	return true
}

// A signedRoot ends a log, of which a node can prove any start.
type signedRoot struct {
	log    []root
	by     string
	chain  chain
	forged bool
}

func (s *signedRoot) tip() root { return s.log[len(s.log)-1] }

// verifies reports whether s passes under a key, and returns the key that follows it.
func (s *signedRoot) verifies(key chain, flaw Flaw) (chain, bool) {
	switch {
	case !s.chain.sound(flaw):
		return nil, false
	case s.chain.startsWith(key):
		key = s.chain
	case key.startsWith(s.chain):
	case flaw == ForsakesLinks && s.chain.lastEpoch()/logEpochs > key.lastEpoch()/logEpochs:
		key = s.chain
	default:
		return nil, false
	}
	epoch, began := s.tip().epoch, 0
	for _, l := range key {
		if l.epoch <= epoch {
			began = l.epoch
		}
	}
	return key, s.by == key.sealers(epoch) && (epoch/logEpochs == began/logEpochs || flaw == NoBoundary)
}

// A reader has a key, and the longest log that it has seen.
type reader struct {
	key chain
	log []root
}

// take offers a reader a root as the latest. told says that the reader has reported a loss.
func (r reader) take(s *signedRoot, flaw Flaw) (next reader, told, ok bool) {
	key, ok := s.verifies(r.key, flaw)
	if !ok || s.tip().epoch < key.lastEpoch() && flaw != NoFloor {
		return r, false, false
	}
	crosses := slices.ContainsFunc(key[min(len(key), len(r.key)):], func(l link) bool { return l.appointment != nil })
	switch {
	case len(r.log) == 0, len(s.log) >= len(r.log) && slices.Equal(s.log[:len(r.log)], r.log):
	case crosses && key.lost(r.log[len(r.log)-1].epoch):
		return reader{key, s.log}, flaw != SilentLoss, flaw != RefusesPastBase
	case crosses && flaw == NoProofAtBase, flaw == NoFloor && key.lost(s.tip().epoch):
	default:
		return r, false, false
	}
	return reader{key, s.log}, false, true
}
