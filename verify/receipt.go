package verify

import (
	"bytes"
	"crypto/sha256"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/kept"
)

const (
	receiptMagic     = "shardroot receipt 1\n"
	manyReceiptMagic = "shardroot keys receipt 1\n"
)

// The flags of a receipt's range.
const (
	flagKeysOnly uint8 = 1 << iota
	flagDescending
	flagHidesVersions
)

// A Receipt is a question and its proof, saved so that anyone with the registry
// key can check them offline at any later time.
type Receipt struct {
	// SignedRoot is the encoded signed root that the proofs were made for. It is
	// empty if whoever saved them had only a bare root.
	SignedRoot []byte
	Key        []byte   // the key asked about, or empty if a range was
	Question   Question // the range asked about, if Key is empty
	Proofs     [][]byte // the key's one proof, or the range's segments

	// Keys, unless empty, are the many keys asked about. They and their Parts take
	// the place of Key, Question and Proofs.
	Keys  [][]byte
	Parts []Part
}

// A Claim is what a receipt shows.
type Claim struct {
	Root    Root
	Signed  *SignedRoot // nil if the caller supplied the root
	Answer  *Answer     // if the receipt is about a key
	Range   *Range      // if it is about a range
	Answers []Answer    // if it is about many keys, in their order
	// History goes with Range, if that is of one key's versions under a prefix that the verifier knows to be kept.
	History *History
}

// ParseReceipt parses the output of [Receipt.Bytes] and checks nothing more. The
// result aliases data.
func ParseReceipt(data []byte) (*Receipt, error) {
	body := data[:max(0, len(data)-checksumBytes)]
	if string(data[len(body):]) != string(checksum(body)) {
		return nil, invalid("the file is damaged, or is not a receipt")
	}
	r := new(Receipt)
	walk := r.walk
	if bytes.HasPrefix(body, []byte(manyReceiptMagic)) {
		walk = r.walkMany
	}
	if err := codec.Decode(body, codec.Func(walk)); err != nil {
		return nil, invalid("receipt: %w", err)
	}
	return r, nil
}

// Bytes encodes r as a file.
func (r *Receipt) Bytes() []byte {
	walk := r.walk
	if len(r.Keys) > 0 {
		walk = r.walkMany
	}
	body := codec.Append(nil, codec.Func(walk))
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
// receipt chooses the question, so the caller must look at r.Key, r.Keys or r.Question.
// A receipt of an epoch that a hand-over has undone still passes, with Claim.Signed.Lost set if v's key knows of that.
func (v *Verifier) CheckReceipt(r *Receipt) (*Claim, error) {
	if len(r.SignedRoot) == 0 {
		return nil, invalid("the receipt holds no signed root, so its root must be given")
	}
	signed, key, err := v.key.followSignedRoot(r.SignedRoot)
	if err != nil {
		return nil, err
	}
	claim, err := v.WithKey(key).checkReceipt(signed.Root, &signed.Epoch, r)
	if err != nil {
		return nil, err
	}
	claim.Signed = signed
	return claim, nil
}

// CheckReceiptAt returns what r shows under a root that the caller trusts. What a range shows of a kept prefix
// depends on the root's epoch, which it learns from r.SignedRoot if that is a good signature of the
// same root. Otherwise it rejects a range that has the likes of versions; see [Verifier.CheckReceiptAtEpoch].
func (v *Verifier) CheckReceiptAt(root Root, r *Receipt) (*Claim, error) {
	if len(v.kept) > 0 {
		if signed, key, err := v.key.followSignedRoot(r.SignedRoot); err == nil && signed.Root == root {
			return v.WithKey(key).checkReceipt(root, &signed.Epoch, r)
		}
	}
	return v.checkReceipt(root, nil, r)
}

// CheckReceiptAtEpoch is CheckReceiptAt for a caller that also knows the root's epoch. It ignores r.SignedRoot.
func (v *Verifier) CheckReceiptAtEpoch(epoch uint64, root Root, r *Receipt) (*Claim, error) {
	return v.checkReceipt(root, &epoch, r)
}

// checkReceipt takes a nil epoch if that of the root is not known.
func (v *Verifier) checkReceipt(root Root, epoch *uint64, r *Receipt) (*Claim, error) {
	if len(r.Keys) > 0 {
		answers, err := v.CheckMany(root, r.Keys, r.Parts)
		if err != nil {
			return nil, err
		}
		return &Claim{Root: root, Answers: answers}, nil
	}
	if len(r.Key) == 0 {
		claim, err := &Claim{Root: root}, error(nil)
		if claim.Range, err = v.checkListing(root, epoch, r.Question, r.Proofs); err == nil && epoch != nil {
			claim.History, err = v.HistoryOf(r.Question, claim.Range, *epoch)
		}
		if err != nil {
			return nil, err
		}
		return claim, nil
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
		q.walkFlags(c)
		if err := q.Validate(); err != nil {
			c.Fail(err.Error())
		}
	}
	codec.Each(c, &r.Proofs, (*codec.C).Bytes)
}

func (q *Question) walkFlags(c *codec.C) {
	var flags uint8
	if q.KeysOnly {
		flags |= flagKeysOnly
	}
	if q.Descending {
		flags |= flagDescending
	}
	if len(q.HideVersions) > 0 {
		flags |= flagHidesVersions
	}
	if codec.Uint(c, &flags); flags > flagKeysOnly|flagDescending|flagHidesVersions {
		c.Fail("unknown flags")
	} else if c.Decoding() {
		q.KeysOnly, q.Descending = flags&flagKeysOnly != 0, flags&flagDescending != 0
	}
	if flags&flagHidesVersions != 0 {
		if codec.Each(c, &q.HideVersions, (*codec.C).String); len(q.HideVersions) == 0 || len(q.HideVersions) > kept.MaxPrefixes {
			c.Fail("no prefixes, or too many")
		}
	}
}

func (r *Receipt) walkMany(c *codec.C) {
	c.Magic(manyReceiptMagic)
	c.Bytes(&r.SignedRoot)
	if codec.Each(c, &r.Keys, (*codec.C).Bytes); len(r.Keys) == 0 {
		c.Fail("no keys")
	}
	codec.Each(c, &r.Parts, func(c *codec.C, p *Part) {
		codec.Each(c, &p.Indexes, codec.Int[int])
		c.Bytes(&p.Proof)
	})
}
