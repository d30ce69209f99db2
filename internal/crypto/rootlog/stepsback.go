package rootlog

import (
	"crypto/ed25519"
	"fmt"

	"github.com/shardroot/shardroot/verify"
)

// StepsBack lists all the epochs up to Through whose roots are dated before the one before them, ascending.
// Between those the times rise, so a search by time may bisect.
type StepsBack struct {
	Through uint64
	Epochs  []uint64
}

// text returns what is signed. Nothing else that a sealer signs starts as it does.
func (s StepsBack) text(key *verify.RegistryKey) []byte {
	text := fmt.Appendf(nil, "steps back of %s\n%d\n", key.Origin(), s.Through)
	for _, epoch := range s.Epochs {
		text = fmt.Appendf(text, "%d\n", epoch)
	}
	return text
}

// Sign returns a sealer's word that the list is whole.
func (s StepsBack) Sign(key *verify.RegistryKey, private ed25519.PrivateKey) (verify.Signature, error) {
	return sign(key.Sealers(s.Through), private, s.text(key))
}

// Signed reports whether most of the sealers of its last epoch have signed the list.
func (s StepsBack) Signed(key *verify.RegistryKey, signatures []verify.Signature) bool {
	sealers, text, good := key.Sealers(s.Through), s.text(key), 0
	for _, signature := range Sorted(signatures) {
		if int(signature.Sealer) < len(sealers) && ed25519.Verify(sealers[signature.Sealer], text, signature.Bytes[:]) {
			good++
		}
	}
	return good > len(sealers)/2
}
