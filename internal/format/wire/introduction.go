package wire

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
)

func init() { register(110, &Introduction{}) }

// An Introduction is the sealers' word on who has each seat, and where. Others pass it on
// as it is. It comes in a Relay, or on a visit. The reply to that is Done, or the whole word if the visitor's lacks signatures.
type Introduction struct {
	RegistryKey []byte // with the successions up to the signature's epoch, or more
	Sealers     []PeerInfo
	Signature   SeatsSignature
}

// Walk implements codec.Walker.
func (i *Introduction) Walk(c *codec.C) {
	c.Bytes(&i.RegistryKey)
	codec.List(c, &i.Sealers)
	i.Signature.Walk(c)
}

// WalkStored walks i by itself, as a process's folder has it. With one signature, that is the form of format 4.
func (i *Introduction) WalkStored(c *codec.C) {
	if i.Walk(c); c.Decoding() && c.Left() > 0 || len(i.Signature.All()) > 1 {
		i.Signature.walkAlso(c)
	}
}

// A SeatsSignature has sealers' signatures of the seats that a log has committed.
type SeatsSignature struct {
	Epoch uint64 // of the last succession that they reflect, or zero
	By    Signature
	// Also has room for the rest of a majority. Unused places are zero.
	Also [MaxSealers / 2]Signature
}

// All returns the signatures that s has.
func (s *SeatsSignature) All() []Signature {
	all := []Signature{s.By}
	for _, signature := range s.Also {
		if signature != (Signature{}) {
			all = append(all, signature)
		}
	}
	return all
}

// Walk implements codec.Walker.
func (s *SeatsSignature) Walk(c *codec.C) {
	codec.Uint(c, &s.Epoch)
	if s.By.Walk(c); release.Five.In(c) {
		s.walkAlso(c)
	}
}

func (s *SeatsSignature) walkAlso(c *codec.C) {
	for i := range s.Also {
		used := s.Also[i] != Signature{}
		if c.Bool(&used); used {
			s.Also[i].Walk(c)
		}
		if used && s.Also[i] == (Signature{}) {
			c.Fail("a signature of the seats is empty")
		}
	}
}
