package verify

import (
	"crypto/sha256"
	"encoding/hex"
)

// Fingerprint names the registry key in hex, for people to compare. It covers
// the key as it was founded, so changes of sealers leave it the same.
func (k *RegistryKey) Fingerprint() string {
	founded := (&RegistryKey{params: k.params, vk: k.vk, founders: k.founders}).Bytes()
	// The last byte counts the successions, of which there are none.
	sum := sha256.Sum256(founded[:len(founded)-1])
	return hex.EncodeToString(sum[:])
}
