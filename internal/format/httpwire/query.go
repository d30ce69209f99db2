package httpwire

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// An Optional is a number that may be left out. The zero value is left out.
type Optional struct {
	N   uint64
	Set bool
}

// Some returns the Optional that holds n.
func Some(n uint64) Optional { return Optional{N: n, Set: true} }

// A Query holds the parameters of any request; each path uses some of them.
// The zero value asks for the latest epoch, in JSON.
//
// A byte string is given as text (key=a/1) or in hex (key_hex=612f31).
type Query struct {
	// Registry is the registry key's fingerprint, or at least RegistryDigits of its
	// first digits. A node of any other registry refuses the request.
	Registry string // registry

	Key []byte // key
	// KeyRoom is no parameter. Parse puts Key there if it fits.
	KeyRoom []byte
	Shared  bool // shared: answer a binary batch of keys with Parts
	Packed  bool // packed: make those one part, whose proof is packed for a slow link
	AtHand  bool // at_hand: in a batch of Questions, refuse those of named epochs that would be slow
	Proof   bool // proof: prove the results of writes

	// Start and End bound a range; an empty End has no bound. The parameter
	// prefix narrows them to its own keys. Start also continues a shard's pages.
	Start, End []byte // start, end
	Limit      uint64 // limit: the most records; 0 means DefaultRangeRecords
	KeysOnly   bool   // keys_only: value hashes in place of values
	Descending bool   // descending: the greatest keys first

	Epoch    Optional // epoch: exactly this one, in place of the latest
	MinEpoch uint64   // min_epoch: the latest must be at least this; the node waits briefly for it
	// Have is the newest epoch whose signed root the client holds. An answer for
	// a later epoch then carries its signed root, and a consistency proof from
	// the log of Have+1 leaves to the log of that root.
	Have   Optional // have
	Signed bool     // signed: carry the signed root in any case

	Local  bool        // local: this node's own replica or a refusal, never a redirect
	Tried  []wire.Peer // tried: the nodes that have redirected this request
	Binary bool        // format=bin
	JSON   bool        // format=json, spelt out; Append leaves it out

	// Forward is for readers behind a proxy, who can reach no node by its URL. A node
	// fetches what it cannot answer, and lets caches keep even the latest for a moment.
	Forward bool // forward
	// Attempt counts the answers that the reader has found of no use. The node starts
	// with another holder, and lets no cache keep the answer for long.
	Attempt uint64 // attempt

	OldSize, NewSize uint64   // old_size, new_size: two sizes of the root log
	Since            uint64   // since: a version of the shard map, or the older epoch of changes
	Shard            Optional // shard
	Detail           bool     // detail: list every shard in a Status

	IfAbsent    bool          // if_absent
	IfValueHash []byte        // if_value_hash: 32 bytes, in hex
	ID          []byte        // id: a request id, in hex; see FormatID
	Wait        time.Duration // wait_ms: 0 means DefaultWait
}

// RegistryDigits is enough of a fingerprint to tell registries apart. It guards
// against mistakes only: a proof is checked against the whole key.
const RegistryDigits = 16

// MaxTried is how many redirects one request may follow.
const MaxTried = 8

// Encode returns q as a URL's query, without the question mark.
func (q *Query) Encode() string { return string(q.Append(make([]byte, 0, 160))) }

// Append appends what Encode returns. Equal queries have equal encodings, so
// that HTTP caches share their answers.
func (q *Query) Append(dst []byte) []byte {
	e := queryEncoder{buf: dst, start: len(dst)}
	if q.Registry != "" {
		e.name("registry")
		e.buf = append(e.buf, q.Registry...)
	}
	e.hex("key_hex", q.Key)
	e.hex("start_hex", q.Start)
	e.hex("end_hex", q.End)
	e.nonzero("limit", q.Limit)
	e.flag("keys_only", q.KeysOnly)
	e.flag("descending", q.Descending)
	e.flag("shared", q.Shared)
	e.flag("packed", q.Packed)
	e.flag("at_hand", q.AtHand)
	e.flag("proof", q.Proof)
	e.optional("shard", q.Shard)
	e.optional("epoch", q.Epoch)
	e.nonzero("min_epoch", q.MinEpoch)
	e.optional("have", q.Have)
	e.flag("signed", q.Signed)
	e.flag("local", q.Local)
	e.flag("forward", q.Forward)
	e.nonzero("attempt", q.Attempt)
	e.nonzero("old_size", q.OldSize)
	e.nonzero("new_size", q.NewSize)
	e.nonzero("since", q.Since)
	e.flag("detail", q.Detail)
	e.flag("if_absent", q.IfAbsent)
	e.hex("if_value_hash", q.IfValueHash)
	e.hex("id", q.ID)
	e.nonzero("wait_ms", uint64(q.Wait.Milliseconds()))
	for _, node := range q.Tried {
		e.optional("tried", Some(uint64(node)))
	}
	if q.Binary {
		e.name("format")
		e.buf = append(e.buf, "bin"...)
	}
	return e.buf
}

type queryEncoder struct {
	buf   []byte
	start int
}

func (e *queryEncoder) name(name string) {
	if len(e.buf) > e.start {
		e.buf = append(e.buf, '&')
	}
	e.buf = append(append(e.buf, name...), '=')
}

func (e *queryEncoder) hex(name string, v []byte) {
	if len(v) > 0 {
		e.name(name)
		e.buf = hex.AppendEncode(e.buf, v)
	}
}

func (e *queryEncoder) optional(name string, v Optional) {
	if v.Set {
		e.name(name)
		e.buf = strconv.AppendUint(e.buf, v.N, 10)
	}
}

func (e *queryEncoder) nonzero(name string, n uint64) { e.optional(name, Optional{N: n, Set: n != 0}) }

func (e *queryEncoder) flag(name string, on bool) { e.optional(name, Optional{N: 1, Set: on}) }

// IsHedge reports whether the reader still has the shard's primary to turn to, so that a backup may refuse what is dear.
// That is spelt with parameters which earlier releases take, and have no use for together.
func (q *Query) IsHedge() bool { return q.Local && !q.Forward && q.Attempt > 0 }

// Parse fills q, which must be a zero value but for KeyRoom, from a URL's query. An unknown
// parameter is an error: a misspelt epoch or condition must not be ignored.
func (q *Query) Parse(raw string) error {
	var prefix []byte
	escapes := strings.Contains(raw, "%") || strings.Contains(raw, "+")
	for pair := range strings.SplitSeq(raw, "&") {
		if pair == "" {
			continue
		}
		name, value, _ := strings.Cut(pair, "=")
		var err error
		if escapes {
			value, err = url.QueryUnescape(value)
		}
		if err == nil {
			err = q.set(name, value, &prefix)
		}
		if err != nil {
			return fmt.Errorf("parameter %.40q: %w", name, err)
		}
	}
	q.Start, q.End = page.Narrow(q.Start, q.End, prefix)
	if q.Local && q.Forward {
		return errors.New("give local or forward, but not both")
	}
	if q.Epoch.Set && q.MinEpoch > q.Epoch.N {
		return errors.New("min_epoch is later than epoch")
	}
	return nil
}

func (q *Query) set(name, value string, prefix *[]byte) (err error) {
	switch name {
	case "registry":
		q.Registry = strings.ToLower(value)
		if len(value) < RegistryDigits || strings.Trim(q.Registry, "0123456789abcdef") != "" {
			return fmt.Errorf("want at least %d hex digits of the registry key's fingerprint", RegistryDigits)
		}
	case "key", "key_hex":
		return parseBytes(&q.Key, q.KeyRoom, name, value, wire.MaxKeyBytes)
	case "start", "start_hex":
		return parseBytes(&q.Start, nil, name, value, wire.MaxKeyBytes)
	case "end", "end_hex":
		return parseBytes(&q.End, nil, name, value, wire.MaxKeyBytes)
	case "prefix", "prefix_hex":
		return parseBytes(prefix, nil, name, value, wire.MaxKeyBytes)
	case "limit":
		q.Limit, err = parseNumber(value, MaxRangeRecords)
	case "keys_only":
		q.KeysOnly, err = parseFlag(value)
	case "descending":
		q.Descending, err = parseFlag(value)
	case "shared":
		q.Shared, err = parseFlag(value)
	case "packed":
		q.Packed, err = parseFlag(value)
	case "proof":
		q.Proof, err = parseFlag(value)
	case "at_hand":
		q.AtHand, err = parseFlag(value)
	case "epoch":
		q.Epoch.N, err = parseNumber(value, MaxEpoch)
		q.Epoch.Set = true
	case "min_epoch":
		q.MinEpoch, err = parseNumber(value, MaxEpoch)
	case "have":
		q.Have.N, err = parseNumber(value, MaxEpoch)
		q.Have.Set = true
	case "signed":
		q.Signed, err = parseFlag(value)
	case "local":
		q.Local, err = parseFlag(value)
	case "forward":
		q.Forward, err = parseFlag(value)
	case "attempt":
		q.Attempt, err = parseNumber(value, MaxTried)
	case "tried":
		if len(q.Tried) == MaxTried {
			return fmt.Errorf("given more than %d times", MaxTried)
		}
		var node uint64
		node, err = parseNumber(value, maxUint32)
		q.Tried = append(q.Tried, wire.Peer(node))
	case "format":
		if q.Binary, q.JSON = value == "bin", value == "json"; !q.Binary && !q.JSON {
			return errors.New("want json or bin")
		}
	case "old_size":
		q.OldSize, err = parseNumber(value, MaxEpoch)
	case "new_size":
		q.NewSize, err = parseNumber(value, MaxEpoch)
	case "since":
		q.Since, err = parseNumber(value, MaxEpoch)
	case "shard":
		q.Shard.N, err = parseNumber(value, maxUint32)
		q.Shard.Set = true
	case "detail":
		q.Detail, err = parseFlag(value)
	case "if_absent":
		q.IfAbsent, err = parseFlag(value)
	case "if_value_hash":
		q.IfValueHash, err = parseFixed(value, len(wire.Hash{}))
	case "id":
		q.ID, err = parseFixed(value, idBytes)
	case "wait_ms":
		var ms uint64
		ms, err = parseNumber(value, uint64(MaxWait.Milliseconds()))
		q.Wait = time.Duration(ms) * time.Millisecond
	default:
		return errors.New("there is no such parameter")
	}
	return err
}

const (
	// MaxEpoch keeps log sizes exact in JavaScript, and far from overflow.
	MaxEpoch  = 1<<53 - 2
	maxUint32 = 1<<32 - 1
)

func parseBytes(dst *[]byte, room []byte, name, value string, maxBytes int) (err error) {
	if *dst != nil {
		return errors.New("given twice")
	}
	if room == nil {
		room = []byte{} // An empty value is given too.
	}
	if !strings.HasSuffix(name, "_hex") {
		*dst = append(room[:0], value...)
	} else if *dst, err = hex.AppendDecode(room[:0], []byte(value)); err != nil {
		return errors.New("want pairs of hex digits")
	}
	if len(*dst) > maxBytes {
		return fmt.Errorf("has %d bytes, want at most %d", len(*dst), maxBytes)
	}
	return nil
}

func parseFixed(value string, size int) ([]byte, error) {
	b, err := hex.DecodeString(value)
	if err != nil || len(b) != size {
		return nil, fmt.Errorf("want %d hex digits", 2*size)
	}
	return b, nil
}

func parseNumber(value string, most uint64) (uint64, error) {
	n, err := strconv.ParseUint(value, 10, 64)
	if err != nil || n > most {
		return 0, fmt.Errorf("want a whole number from 0 to %d", most)
	}
	return n, nil
}

func parseFlag(value string) (bool, error) {
	on, err := strconv.ParseBool(value)
	if err != nil {
		return false, errors.New("want 1 or 0")
	}
	return on, nil
}
