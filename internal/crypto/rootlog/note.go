package rootlog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/verify"
)

// algEd25519 starts a sealer's public key in a signed note's key formats.
const algEd25519 = 1

// VerifierKey returns a relay's or a sealer's key in the text form of signed notes.
func VerifierKey(key *verify.RegistryKey, signer ed25519.PublicKey) (string, error) {
	return note.NewEd25519VerifierKey(key.Origin(), signer)
}

// Note returns the checkpoint of s with its sealers' signatures, as a C2SP signed
// note. The key has followed s's successions, and s has been checked.
func Note(key *verify.RegistryKey, s *verify.SignedRoot) []byte {
	text := append(key.CheckpointText(s.Checkpoint), '\n')
	sealers := key.Sealers(s.Checkpoint.Size - 1)
	for _, signature := range s.Signatures {
		text = appendSignature(text, key.OriginAt(s.Checkpoint.Size-1), sealers[signature.Sealer], signature.Bytes[:])
	}
	return text
}

func appendSignature(text []byte, origin string, signer ed25519.PublicKey, signature []byte) []byte {
	id := sha256.Sum256(append(append([]byte(origin), '\n', algEd25519), signer...))
	return fmt.Appendf(text, "— %s %s\n", origin, base64.StdEncoding.EncodeToString(append(id[:4], signature...)))
}

// WitnessRequest returns the body of a c2sp.org/tlog-witness add-checkpoint
// request for s, to a witness that last saw the log at oldSize.
//
// A witness follows any one signature that it trusts, so it must trust no sealer's key:
// one thief could move it onto a fork, where it would refuse the true log for ever. It
// trusts the relay's key instead, which signs only what a majority of the sealers has.
func WitnessRequest(key *verify.RegistryKey, relay ed25519.PrivateKey, s *verify.SignedRoot, oldSize uint64, consistency []tlog.Hash) []byte {
	body := fmt.Appendf(nil, "old %d\n", oldSize)
	for _, h := range consistency {
		body = fmt.Appendf(body, "%s\n", h)
	}
	return append(append(body, '\n'), RelayedNote(key, relay, s)...)
}

// RelayedNote is Note with a relay's signature after the sealers'.
func RelayedNote(key *verify.RegistryKey, relay ed25519.PrivateKey, s *verify.SignedRoot) []byte {
	return appendSignature(Note(key, s), key.OriginAt(s.Checkpoint.Size-1), relay.Public().(ed25519.PublicKey), ed25519.Sign(relay, key.CheckpointText(s.Checkpoint)))
}

// ParseCosignatures parses a witness's reply, and skips signatures of other kinds
// than Ed25519 cosignatures. RegistryKey.CheckWitnesses says whether they are good.
func ParseCosignatures(reply []byte) ([]verify.Cosignature, error) {
	var found []verify.Cosignature
	for line := range strings.Lines(string(reply)) {
		fields := strings.Fields(line)
		if len(fields) != 3 || fields[0] != "—" {
			return nil, errors.New("the witness's reply is not a list of signatures")
		}
		raw, err := base64.StdEncoding.DecodeString(fields[2])
		if err != nil {
			return nil, fmt.Errorf("the witness's signature: %w", err)
		}
		if len(raw) == 4+8+ed25519.SignatureSize {
			found = append(found, verify.Cosignature{
				KeyHash: [4]byte(raw), Time: binary.BigEndian.Uint64(raw[4:]), Bytes: [ed25519.SignatureSize]byte(raw[12:]),
			})
		}
	}
	if len(found) == 0 {
		return nil, errors.New("the witness's reply holds no Ed25519 cosignature")
	}
	return found, nil
}
