package verify

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
)

// algCosignature starts a witness's public key in its text form.
const algCosignature = 4

// A Witness is an outside party that cosigns a checkpoint only if it extends
// every one that it cosigned before.
type Witness struct {
	name    string
	keyHash [4]byte
	key     ed25519.PublicKey
}

// ParseWitness parses a witness's verifier key as litewitness prints it:
// its name, key hash and key, joined by plus signs.
func ParseWitness(text string) (Witness, error) {
	if parts := strings.SplitN(text, "+", 3); len(parts) == 3 {
		key, err := base64.StdEncoding.DecodeString(parts[2])
		sum := sha256.Sum256(append([]byte(parts[0]+"\n"), key...))
		if err == nil && len(key) == 1+ed25519.PublicKeySize && key[0] == algCosignature && parts[1] == fmt.Sprintf("%x", sum[:4]) {
			return Witness{name: parts[0], keyHash: [4]byte(sum[:4]), key: key[1:]}, nil
		}
	}
	return Witness{}, fmt.Errorf("%q is not the verifier key of an Ed25519 cosigner", text)
}

// Name returns the name in the witness's key.
func (w Witness) Name() string { return w.name }

// KeyHash returns the hash by which a Cosignature names the witness.
func (w Witness) KeyHash() [4]byte { return w.keyHash }

// CheckWitnesses returns nil only if at least need of witnesses cosigned the
// checkpoint of s, which came from [RegistryKey.CheckSignedRoot]. A key that is
// listed twice counts once. A need of zero means all of them.
func (k *RegistryKey) CheckWitnesses(s *SignedRoot, witnesses []Witness, need int) error {
	if need < 0 {
		return fmt.Errorf("%d is not a number of witnesses", need)
	}
	listed, signed := map[string]bool{}, map[string]bool{}
	for _, w := range witnesses {
		listed[string(w.key)] = true
		// Only the first cosignature that names a witness is tried, which bounds the work.
		i := slices.IndexFunc(s.Cosignatures, func(c Cosignature) bool { return c.KeyHash == w.keyHash })
		if i < 0 || w.key == nil {
			continue
		}
		c := s.Cosignatures[i]
		text := fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", c.Time, k.CheckpointText(s.Checkpoint))
		if ed25519.Verify(w.key, text, c.Bytes[:]) {
			signed[string(w.key)] = true
		}
	}
	if need = cmp.Or(need, len(listed)); len(signed) < need {
		return invalid("checkpoint of size %d is cosigned by %d of the witnesses, and %d are required", s.Checkpoint.Size, len(signed), need)
	}
	return nil
}
