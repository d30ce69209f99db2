package foreign

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/verify"
)

// Requests and replies have the fields of the vectors in testdata/vectors.

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

func plain(list []hexBytes) [][]byte {
	out := make([][]byte, len(list))
	for i, h := range list {
		out[i] = h
	}
	return out
}

type hexRoot verify.Root

func (h *hexRoot) UnmarshalText(text []byte) error {
	var decoded hexBytes
	if err := decoded.UnmarshalText(text); err != nil || len(decoded) != len(h) {
		return fmt.Errorf("a root has %d bytes, in hex", len(h))
	}
	*h = hexRoot(decoded)
	return nil
}

// A question is what a caller asks, or what a receipt answers.
type question struct {
	Key        hexBytes   `json:"key,omitempty"`
	Keys       []hexBytes `json:"keys,omitempty"`
	Start      hexBytes   `json:"start,omitempty"`
	End        hexBytes   `json:"end,omitempty"`
	Limit      int        `json:"limit,omitempty"`
	KeysOnly   bool       `json:"keys_only,omitempty"`
	Descending bool       `json:"descending,omitempty"`
}

type request struct {
	question
	Kind   string   `json:"kind"`
	Prefix hexBytes `json:"prefix"`
	Root   *hexRoot `json:"root"`

	Proofs  []hexBytes `json:"proofs"`
	Indexes [][]int    `json:"indexes"`
	Data    hexBytes   `json:"data"`

	Epoch    *uint64 `json:"epoch"`
	MinEpoch *uint64 `json:"min_epoch"`
	Receipt  bool    `json:"receipt"`
	// MaxBytes, unless zero, ends a range with the segment that brings its proofs to so many.
	MaxBytes uint64 `json:"max_bytes"`
}

// checkFields refuses a field that the request's kind would ignore, since its caller may take it for checked.
func (q *request) checkFields(fetches bool) error {
	ranged, whole := q.Kind == "range", q.Kind == "receipt" || q.Kind == "signed_root"
	for _, field := range []struct {
		name        string
		given, used bool
	}{
		{"key", len(q.Key) > 0, q.Kind == "key"},
		{"keys", len(q.Keys) > 0, q.Kind == "keys"},
		{"start", len(q.Start) > 0, ranged},
		{"end", len(q.End) > 0, ranged},
		{"prefix", len(q.Prefix) > 0, ranged},
		{"limit", q.Limit != 0, ranged},
		{"keys_only", q.KeysOnly, ranged},
		{"descending", q.Descending, ranged},
		{"root", q.Root != nil, fetches || q.Kind != "signed_root"},
		{"proofs", len(q.Proofs) > 0, !fetches && !whole},
		{"indexes", len(q.Indexes) > 0, !fetches && q.Kind == "keys"},
		{"data", len(q.Data) > 0, !fetches && whole},
	} {
		if field.given && !field.used {
			return badInput(fmt.Errorf("this call takes no %s with the kind %q", field.name, q.Kind))
		}
	}
	return nil
}

// blankReceipt returns a receipt with the request's question, and no proofs.
func (q *request) blankReceipt() (*verify.Receipt, error) {
	r := new(verify.Receipt)
	var err error
	switch q.Kind {
	case "key":
		r.Key, err = q.Key, verify.ValidateKey(q.Key)
	case "keys":
		if r.Keys = plain(q.Keys); len(r.Keys) == 0 {
			err = errors.New("there are no keys")
		}
		for i := 0; i < len(r.Keys) && err == nil; i++ {
			err = verify.ValidateKey(r.Keys[i])
		}
	case "range":
		r.Question = verify.Question{Limit: q.Limit, KeysOnly: q.KeysOnly, Descending: q.Descending}
		r.Question.Start, r.Question.End = page.Narrow(q.Start, q.End, q.Prefix)
		err = r.Question.Validate()
	default:
		err = fmt.Errorf("this call has no kind %q", q.Kind)
	}
	if err != nil {
		return nil, badInput(err)
	}
	return r, nil
}

type reply struct {
	question
	Epoch      *uint64  `json:"epoch,omitempty"`
	Root       hexBytes `json:"root,omitempty"`
	TimeMillis *int64   `json:"time_ms,omitempty"`
	Lost       bool     `json:"lost,omitempty"`
	// LostAfter is the base of a hand-over that has undone an epoch which this registry's earlier calls had seen.
	LostAfter *uint64  `json:"lost_after,omitempty"`
	Present   *bool    `json:"present,omitempty"`
	Value     hexBytes `json:"value,omitempty"`
	Answers   []reply  `json:"answers,omitempty"`
	Records   []record `json:"records,omitempty"`
	Complete  *bool    `json:"complete,omitempty"`
	Next      hexBytes `json:"next,omitempty"`
	Data      hexBytes `json:"data,omitempty"`
}

type record struct {
	Key       hexBytes `json:"key"`
	Value     hexBytes `json:"value,omitempty"`
	ValueHash hexBytes `json:"value_hash"`
}

func replyOf(asked *verify.Receipt, c *verify.Claim) *reply {
	r := &reply{Root: c.Root[:]}
	if s := c.Signed; s != nil {
		r.Epoch, r.TimeMillis, r.Lost = &s.Epoch, new(s.Time.UnixMilli()), s.Lost
	}
	if a := c.Answer; a != nil {
		r.Key, r.Present, r.Value = asked.Key, &a.Present, a.Value
	}
	for i, a := range c.Answers {
		r.Answers = append(r.Answers, reply{question: question{Key: asked.Keys[i]}, Present: &a.Present, Value: a.Value})
	}
	if c.Range != nil {
		q := asked.Question
		r.question = question{Start: q.Start, End: q.End, Limit: q.Limit, KeysOnly: q.KeysOnly, Descending: q.Descending}
		r.Complete, r.Next = &c.Range.Complete, c.Range.Next
		for _, found := range c.Range.Records {
			r.Records = append(r.Records, record{found.Key, found.Value, found.ValueHash[:]})
		}
	}
	return r
}

// answer refuses a field that it does not know, which may be a misspelt root or epoch.
func answer(text []byte, call func(*request) (*reply, error)) ([]byte, error) {
	var q request
	in := json.NewDecoder(bytes.NewReader(text))
	in.DisallowUnknownFields()
	if err := in.Decode(&q); err != nil {
		return nil, badInput(err)
	} else if len(bytes.TrimSpace(text[in.InputOffset():])) > 0 {
		return nil, badInput(errors.New("something follows the request"))
	}
	r, err := call(&q)
	if err != nil {
		return nil, err
	}
	return json.Marshal(r)
}
