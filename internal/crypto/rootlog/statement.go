package rootlog

import (
	"crypto/ed25519"
	"fmt"

	"github.com/shardroot/shardroot/verify"
)

// SignStatement returns a sealer's signature of s. Sign only what is committed (R4).
func SignStatement(key *verify.RegistryKey, private ed25519.PrivateKey, s *verify.Statement) (verify.Signature, error) {
	return sign(key.Sealers(s.Epoch), private, key.StatementText(s))
}

// StatementSigned reports whether signature is a good one of s, by one of its sealers.
func StatementSigned(key *verify.RegistryKey, s *verify.Statement, signature verify.Signature) bool {
	return signedBy(key.Sealers(s.Epoch), key.StatementText(s), signature)
}

// AssembleStatement returns s as clients get it. The signatures, in any order, have each passed StatementSigned.
func AssembleStatement(key *verify.RegistryKey, s *verify.Statement, signatures []verify.Signature) (*verify.SignedStatement, error) {
	signatures, err := majorityOf(key, s.Epoch, signatures)
	if err != nil {
		return nil, fmt.Errorf("statement of epoch %d: %w", s.Epoch, err)
	}
	return &verify.SignedStatement{Statement: *s, Signatures: signatures, Successions: successionsThrough(key, s.Epoch)}, nil
}
