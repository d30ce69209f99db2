package ceremony

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/consensys/gnark-crypto/ecc/bn254/fr"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
)

const (
	maxNameBytes    = 64
	challengeDomain = "SHARDROOT-V01-CEREMONY-SCHNORR"
)

// A Contribution is one party's verifying key, with a Schnorr proof of each of
// its secrets. The proofs keep a party from choosing a key that cancels another's.
type Contribution struct {
	Name   string // what the party calls itself; nothing vouches for it
	Shares []Share
}

// A Share is the public half of one secret: b first, then each a_i.
type Share struct {
	Public   scheme.G2     // [x]_2
	Nonce    scheme.G2     // [k]_2
	Response scheme.Scalar // k + challenge*x
}

// Walk implements codec.Walker.
func (c *Contribution) Walk(w *codec.C) {
	w.String(&c.Name)
	codec.List(w, &c.Shares)
}

// Walk implements codec.Walker.
func (s *Share) Walk(w *codec.C) {
	setup.WalkG2(w, &s.Public)
	setup.WalkG2(w, &s.Nonce)
	b := s.Response.Bytes()
	w.Fixed(b[:])
	if w.Decoding() && s.Response.SetBytesCanonical(b[:]) != nil {
		w.Fail("response out of range")
	}
}

// CheckName returns why a party cannot have the given name, or nil.
func CheckName(name string) error {
	if name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) ||
		strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fmt.Errorf("a party's name is 1 to %d bytes of printable text", maxNameBytes)
	}
	return nil
}

// prove returns the contribution of a party that has the given secrets.
func prove(params scheme.Params, name string, secrets setup.Secrets) (Contribution, error) {
	nonces, err := setup.NewSecrets(params.Shape)
	if err != nil {
		return Contribution{}, err
	}
	defer nonces.Erase()
	c := Contribution{Name: name, Shares: make([]Share, len(secrets))}
	for i := range c.Shares {
		c.Shares[i] = Share{Public: curve.ScaleG2Generator(&secrets[i]), Nonce: curve.ScaleG2Generator(&nonces[i])}
	}
	for i, challenge := range c.challenges(params) {
		c.Shares[i].Response = curve.MulAdd(&challenge, &secrets[i], &nonces[i])
	}
	return c, nil
}

// Fingerprint names a contribution to one registry's key. It covers the registry
// id, the shape, the name and every point, and so fixes the responses too.
func (c *Contribution) Fingerprint(params scheme.Params) [sha256.Size]byte {
	statement := append([]byte("shardroot contribution 1"), params.ID[:]...)
	for _, radices := range [][]int{params.Top, params.Lower} {
		statement = append(statement, byte(len(radices)))
		for _, radix := range radices {
			statement = append(statement, byte(radix))
		}
	}
	statement = append(append(statement, byte(len(c.Name))), c.Name...)
	for _, s := range c.Shares {
		public, nonce := s.Public.Bytes(), s.Nonce.Bytes()
		statement = append(append(statement, public[:]...), nonce[:]...)
	}
	return sha256.Sum256(statement)
}

// challenges returns an independent challenge for each share.
func (c *Contribution) challenges(params scheme.Params) []scheme.Scalar {
	fingerprint := c.Fingerprint(params)
	challenges, err := fr.Hash(fingerprint[:], []byte(challengeDomain), len(c.Shares))
	if err != nil {
		panic(err) // Only far more shares than any shape has can fail.
	}
	return challenges
}

// check returns nil only if c's party knew each of its secrets.
func (c *Contribution) check(params scheme.Params) error {
	if err := CheckName(c.Name); err != nil {
		return err
	}
	if len(c.Shares) != 2+params.Levels() {
		return errors.New("its secrets do not fit the shape")
	}
	vk := Transcript{*c}.verifyingKey()
	if err := vk.Validate(params.Shape); err != nil {
		return err
	}
	for i, challenge := range c.challenges(params) {
		s := &c.Shares[i]
		var want scheme.G2
		want.Add(want.ScalarMultiplication(&s.Public, challenge.BigInt(new(big.Int))), &s.Nonce)
		if curve.ScaleG2Generator(&s.Response) != want {
			return errors.New("it does not prove that it knew its secrets")
		}
	}
	return nil
}
