package cli

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/tools/importer"
	"github.com/shardroot/shardroot/verify"
)

// This file prints records and what they are proven against.

// showKey returns a key for people, in hex if that is how they type it.
func (a *app) showKey(key []byte) string {
	if a.hex && len(key) > 0 {
		return hex.EncodeToString(key)
	}
	return inline(key)
}

// showBound is showKey for the end of a range, which may have no bound.
func (a *app) showBound(end []byte) string {
	if len(end) == 0 {
		return "the end"
	}
	return a.showKey(end)
}

// appendJSONText appends text, which is UTF-8, as a JSON string that inertJSON
// would leave as it is.
func appendJSONText(out, text []byte) []byte {
	out = append(out, '"')
	plain := 0
	for i, b := range text {
		// A C1 control is 0xc2 and then its own number.
		c1 := b == 0xc2 && text[i+1] < 0xa0
		if !c1 && b >= ' ' && b != '"' && b != '\\' && b != 0x7f {
			continue
		}
		out, plain = append(out, text[plain:i]...), i+1
		switch {
		case c1:
			out, plain = fmt.Appendf(out, `\u%04x`, text[i+1]), i+2
		case b == '"' || b == '\\':
			out = append(out, '\\', b)
		case b == '\n':
			out = append(out, `\n`...)
		default:
			out = fmt.Appendf(out, `\u%04x`, b)
		}
	}
	return append(append(out, text[plain:]...), '"')
}

// appendMember appends b as the JSON member name, or as name_hex if it is not
// UTF-8. Ranges use it because the JSON encoder was most of their cost.
func appendMember(out []byte, name string, b []byte) []byte {
	out = append(append(out, '"'), name...)
	if utf8.Valid(b) {
		return appendJSONText(append(out, `":`...), b)
	}
	return append(hex.AppendEncode(append(out, `_hex":"`...), b), '"')
}

type recordJSON struct {
	Key       *string      `json:"key,omitempty"`
	KeyHex    httpwire.Hex `json:"key_hex,omitempty"`
	Value     *string      `json:"value,omitempty"`
	ValueHex  httpwire.Hex `json:"value_hex,omitempty"`
	ValueHash httpwire.Hex `json:"value_hash,omitempty"`
}

func keyJSON(key []byte) (r recordJSON) {
	r.Key, r.KeyHex = httpwire.TextOrHex(key)
	return r
}

// A basis is what a claim is proven against. A bare root has no epoch or time.
type basis struct {
	Epoch *uint64    `json:"epoch,omitempty"`
	Root  string     `json:"root"`
	Time  *time.Time `json:"time,omitempty"`
	Lost  bool       `json:"lost,omitempty"`
}

func basisOf(root verify.Root, signed *verify.SignedRoot) basis {
	b := basis{Root: root.String()}
	if signed != nil {
		b.Epoch, b.Time, b.Lost = &signed.Epoch, &signed.Time, signed.Lost
	}
	return b
}

func (b basis) String() string {
	switch {
	case b.Epoch == nil:
		return "under root " + b.Root
	case b.Lost:
		b.Lost = false
		return b.String() + ", which was LOST when the registry was restored"
	case b.Time == nil:
		return fmt.Sprintf("at epoch %d, root %s", *b.Epoch, b.Root)
	}
	return fmt.Sprintf("at epoch %d (%s), root %s", *b.Epoch, b.Time.Format(time.RFC3339Nano), b.Root)
}

type answerJSON struct {
	recordJSON
	Present bool `json:"present"`
	basis
	ProofBytes int `json:"proof_bytes"`
}

func answerOf(key []byte, answer *verify.Answer, at basis, proofBytes int) answerJSON {
	object := answerJSON{keyJSON(key), answer.Present, at, proofBytes}
	if answer.Present {
		hash := sha256.Sum256(answer.Value)
		object.Value, object.ValueHex = httpwire.TextOrHex(answer.Value)
		object.ValueHash = hash[:]
	}
	return object
}

// showAnswer prints a record or an absence, and returns the exit code's error.
func (a *app) showAnswer(key []byte, answer *verify.Answer, at basis, proofBytes int) error {
	object := answerOf(key, answer, at, proofBytes)
	if !answer.Present {
		if err := a.print(object, "%s is proven absent %v; proof of %d bytes", a.showKey(key), at, proofBytes); err != nil {
			return err
		}
		return withCode(exitAbsent, nil)
	}
	return a.print(object, "%s\n%s is proven present %v; proof of %d bytes",
		strings.TrimSuffix(block(answer.Value), "\n"), a.showKey(key), at, proofBytes)
}

// A rangePrinter prints a range's records as they are proven, then a summary.
type rangePrinter struct {
	app      *app
	question verify.Question
	out      *bufio.Writer
	records  int
}

func (a *app) rangePrinter(q verify.Question) *rangePrinter {
	return &rangePrinter{app: a, question: q, out: bufio.NewWriterSize(a.stdout, 1<<16)}
}

func (p *rangePrinter) add(records []verify.Record) error {
	for i := range records {
		p.records++
		if _, err := p.out.Write(p.appendLine(p.out.AvailableBuffer(), &records[i])); err != nil {
			return err
		}
	}
	return p.out.Flush()
}

func (p *rangePrinter) appendLine(out []byte, r *verify.Record) []byte {
	switch keysOnly := p.question.KeysOnly; {
	case p.app.json:
		if out = p.appendMembers(append(out, '{'), r); p.records == 1 {
			out = append(out, `,"`+importer.RangeStart+`":true`...)
		}
		return append(out, "}\n"...)
	case keysOnly:
		return fmt.Appendln(out, p.app.showKey(r.Key))
	}
	return fmt.Appendf(out, "%s\t%s\n", p.app.showKey(r.Key), inline(r.Value))
}

func (p *rangePrinter) appendMembers(out []byte, r *verify.Record) []byte {
	if out = appendMember(out, "key", r.Key); p.question.KeysOnly {
		return fmt.Appendf(out, `,"value_hash":"%x"`, r.ValueHash[:])
	}
	return appendMember(append(out, ','), "value", r.Value)
}

// finish prints what the records amount to. last is the range's last part.
func (p *rangePrinter) finish(last *verify.Range, at basis, proofBytes int) error {
	object := struct {
		Complete   bool         `json:"complete"`
		Next       *string      `json:"next"`
		NextHex    httpwire.Hex `json:"next_hex,omitempty"`
		Start      *string      `json:"start,omitempty"`
		StartHex   httpwire.Hex `json:"start_hex,omitempty"`
		End        *string      `json:"end,omitempty"`
		EndHex     httpwire.Hex `json:"end_hex,omitempty"`
		Descending bool         `json:"descending,omitempty"`
		Records    int          `json:"records"`
		basis
		ProofBytes int `json:"proof_bytes"`
	}{Complete: last.Complete, NextHex: last.Next, Descending: p.question.Descending, Records: p.records, basis: at, ProofBytes: proofBytes}
	object.Start, object.StartHex = httpwire.TextOrHex(p.question.Start)
	object.End, object.EndHex = httpwire.TextOrHex(p.question.End)
	start, end, rest := p.question.Start, p.question.End, ""
	if !last.Complete {
		if object.Next, _ = httpwire.TextOrHex(last.Next); p.question.Descending {
			start, rest = last.Next, "; the limit was reached, and the rest ends before "+p.app.showKey(last.Next)
		} else {
			end, rest = last.Next, "; the limit was reached, and the rest starts at "+p.app.showKey(last.Next)
		}
	}
	return p.app.print(object, "%s proven to be all from %s up to %s %v; proof of %d bytes%s",
		count(p.records, "record"), p.app.showKey(start), p.app.showBound(end), at, proofBytes, rest)
}

// count returns n with a noun that takes an s in the plural.
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

func totalBytes(proofs [][]byte) (n int) {
	for _, p := range proofs {
		n += len(p)
	}
	return n
}
