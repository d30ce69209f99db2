package signing

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

func TestAWriteKeyOfSmallOrderNamesNoPublisher(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	pair, errPair := authority.Issue(pki.Identity{Role: pki.Publisher, Name: "acme"}, pki.DefaultLifetime)
	key, errKey := pki.ParseKey(pair.PEM())
	signer, errSigner := NewSigner(authority.Certificate(), pair.PEM())
	checker, errChecker := NewChecker(authority.Certificate(), 20<<20)
	if errPair != nil || errKey != nil || errSigner != nil || errChecker != nil {
		t.Fatal(errPair, errKey, errSigner, errChecker)
	}
	vouchedFor := func(writeKey [32]byte) *Publisher {
		voucher, err := key.Sign(voucherMessage(&writeKey))
		if err != nil {
			t.Fatal(err)
		}
		return checker.Publisher(&wire.Signer{Certificate: signer.public.Certificate, Key: writeKey, Voucher: voucher})
	}
	if vouchedFor(signer.public.Key) == nil {
		t.Error("a sound key is refused")
	}
	for _, small := range smallOrder(t) {
		if vouchedFor([32]byte(small)) != nil {
			t.Errorf("the key %x is taken, for which anyone can sign", small)
		}
	}
}
