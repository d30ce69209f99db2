package verify

import (
	"crypto/sha256"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
)

const receiptMagic = "shardroot receipt 1\n"

// A Receipt is a question and its proof, saved so that anyone with the registry
// key can check them offline at any later time.
type Receipt struct {
	// SignedRoot is the encoded signed root that the proofs were made for. It is
	// empty if whoever saved them had only a bare root.
	SignedRoot []byte
	Key        []byte   // the key asked about, or empty if a range was
	Question   Question // the range asked about, if Key is empty
	Proofs     [][]byte // the key's one proof, or the range's segments
}

// A Claim is what a receipt shows.
type Claim struct {
	Root   Root
	Signed *SignedRoot // nil if the caller supplied the root
	Answer *Answer     // if the receipt is about a key
	Range  *Range      // if it is about a range
}

// ParseReceipt parses the output of [Receipt.Bytes] and checks nothing more. The
// result aliases data.
func ParseReceipt(data []byte) (*Receipt, error) {
	body := data[:max(0, len(data)-checksumBytes)]
	if string(data[len(body):]) != string(checksum(body)) {
		return nil, invalid("the file is damaged, or is not a receipt")
	}
	r := new(Receipt)
	if err := codec.Decode(body, codec.Func(r.walk)); err != nil {
		return nil, invalid("receipt: %w", err)
	}
	return r, nil
}

// Bytes encodes r as a file.
func (r *Receipt) Bytes() []byte {
	body := codec.Append(nil, codec.Func(r.walk))
	return append(body, checksum(body)...)
}

const checksumBytes = 8

// checksum ends a receipt. It stops no forger. Without it, damage to the question
// could turn a receipt into a true claim about some other key or range.
func checksum(body []byte) []byte {
	sum := sha256.Sum256(body)
	return sum[:checksumBytes]
}

// CheckReceipt returns what r shows under the signed root that it holds. The
// receipt chooses the question, so the caller must look at r.Key or r.Question.
func (v *Verifier) CheckReceipt(r *Receipt) (*Claim, error) {
	if len(r.SignedRoot) == 0 {
		return nil, invalid("the receipt holds no signed root, so its root must be given")
	}
	signed, err := v.key.CheckSignedRoot(r.SignedRoot)
	if err != nil {
		return nil, err
	}
	claim, err := v.CheckReceiptAt(signed.Root, r)
	if err != nil {
		return nil, err
	}
	claim.Signed = signed
	return claim, nil
}

// CheckReceiptAt returns what r shows under a root that the caller trusts. It
// ignores r.SignedRoot.
func (v *Verifier) CheckReceiptAt(root Root, r *Receipt) (*Claim, error) {
	if len(r.Key) == 0 {
		records, err := v.CheckRange(root, r.Question, r.Proofs)
		if err != nil {
			return nil, err
		}
		return &Claim{Root: root, Range: records}, nil
	}
	answers, err := v.CheckKeys(root, [][]byte{r.Key}, r.Proofs)
	if err != nil {
		return nil, err
	}
	return &Claim{Root: root, Answer: &answers[0]}, nil
}

func (r *Receipt) walk(c *codec.C) {
	c.Magic(receiptMagic)
	c.Bytes(&r.SignedRoot)
	c.Bytes(&r.Key)
	if len(r.Key) > page.MaxKeyBytes {
		c.Fail("key too long")
	}
	if q := &r.Question; len(r.Key) == 0 {
		c.Bytes(&q.Start)
		c.Bytes(&q.End)
		codec.Int(c, &q.Limit)
		c.Bool(&q.KeysOnly)
		if err := q.Validate(); err != nil {
			c.Fail(err.Error())
		}
	}
	codec.Each(c, &r.Proofs, (*codec.C).Bytes)
}
