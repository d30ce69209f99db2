package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// Version is that of the file format. The first had no transactions.
const Version = 2

// Hex is a byte string that is hex in a file, so that a key can be searched for.
type Hex = httpwire.Hex

// An Event is one line of a history, which is JSON Lines. It has one field beside
// the time. A request is written before it is sent and an answer after it has
// arrived, so the order of lines is evidence of the order in real time.
//
//	{"ms":0,"start":{"version":2,"registry_key":"c2hh..."}}
//	{"ms":8,"sent":{"op":1,"key":"9f3c01","value":"MQ==","if_absent":true}}
//	{"ms":1520,"result":{"op":1,"outcome":"sealed","epoch":7}}
type Event struct {
	Ms int64 `json:"ms"` // since the start; for figures, and to judge the roots' dates and the service

	Start   *Start   `json:"start,omitempty"`
	Sent    *Sent    `json:"sent,omitempty"`
	Txn     *SentTxn `json:"txn,omitempty"`
	Bank    []Hex    `json:"bank,omitempty"` // accounts, whose values start with balances that must come to zero
	Result  *Result  `json:"result,omitempty"`
	Read    *Read    `json:"read,omitempty"`
	Root    *Root    `json:"root,omitempty"`
	Audit   *Audit   `json:"audit,omitempty"`
	Pages   *Pages   `json:"pages,omitempty"`
	Demand  *Demand  `json:"demand,omitempty"`
	Release *Release `json:"release,omitempty"`
	Lie     string   `json:"lie,omitempty"`      // an answer that could not be parsed, or that the client rejected
	Failure string   `json:"failure,omitempty"`  // a crash or a stall
	StallMs int64    `json:"stall_ms,omitempty"` // for how long the registry's machine has just been short of processor or disk time
	Note    string   `json:"note,omitempty"`     // such as a fault; not checked
	End     bool     `json:"end,omitempty"`

	Versions   []byte `json:"versions,omitempty"`   // a receipt of all the versions of a key
	Unarchived string `json:"unarchived,omitempty"` // what an archive failed to do when that was demanded
}

// Start is the first event.
type Start struct {
	Version     int                 `json:"version"`
	Time        time.Time           `json:"time"`
	RegistryKey []byte              `json:"registry_key"`
	Kept        []verify.KeptPrefix `json:"kept,omitempty"` // those under which it writes
	// These are known only of a registry on the recorder's machine.
	EpochMs      int64  `json:"epoch_ms,omitempty"`
	WindowEpochs uint64 `json:"window_epochs,omitempty"`
}

// Sent is a write about to be sent for the first time. Its key had no record
// when the history started, and nobody else writes it.
type Sent struct {
	Op          int    `json:"op,omitempty"`
	Key         Hex    `json:"key"`
	Value       []byte `json:"value,omitempty"`
	Delete      bool   `json:"delete,omitempty"`
	IfAbsent    bool   `json:"if_absent,omitempty"`
	IfValueHash Hex    `json:"if_value_hash,omitempty"`
}

// SentTxn is a transaction about to be sent for the first time. Its first write is its marker:
// nothing else writes that key, so the record shows whether the transaction was applied.
type SentTxn struct {
	Op     int    `json:"op"`
	Writes []Sent `json:"writes"`
	Checks []Sent `json:"checks,omitempty"`
	// Contended says that others write its keys too. They may keep it waiting, so it is promised no service.
	Contended bool `json:"contended,omitempty"`
}

// Result is how a write or a transaction ended. It has one more each time that it is sent again
// under its request id.
type Result struct {
	Op      int           `json:"op"`
	Outcome string        `json:"outcome"`
	Reason  client.Reason `json:"reason,omitempty"`
	Epoch   uint64        `json:"epoch,omitempty"`
	// GaveUp says that a client with the default patience got no outcome, and that nothing cut it short.
	GaveUp bool `json:"gave_up,omitempty"`
}

// Read is a question about a key, several keys or a range, with the proof or the refusal.
type Read struct {
	Key      Hex              `json:"key,omitempty"`
	Keys     []Hex            `json:"keys,omitempty"`
	Range    *verify.Question `json:"range,omitempty"`
	At       *uint64          `json:"at,omitempty"`        // the epoch asked for, unless the latest
	MinEpoch uint64           `json:"min_epoch,omitempty"` // the oldest that may pass for the latest
	Local    bool             `json:"local,omitempty"`     // Node had to use its own replica

	Node    string `json:"node,omitempty"`
	Refusal string `json:"refusal,omitempty"` // or any other reason for having no proof
	Epoch   uint64 `json:"epoch,omitempty"`
	Proof   []byte `json:"proof,omitempty"`
	// GaveUp is as in a Result, and TookMs goes with it.
	GaveUp bool  `json:"gave_up,omitempty"`
	TookMs int64 `json:"took_ms,omitempty"`
}

// Root is a signed root that a node gave for an epoch.
type Root struct {
	Node   string `json:"node,omitempty"`
	Epoch  uint64 `json:"epoch"`
	Signed []byte `json:"signed"`
	// Consistency leads from the log of OldSize leaves, unless that is 0.
	OldSize     uint64 `json:"old_size,omitempty"`
	Consistency []Hex  `json:"consistency,omitempty"`
}

// Audit is every shard's commitment at one epoch, in key order.
type Audit struct {
	Node   string       `json:"node"`
	Epoch  uint64       `json:"epoch"`
	Shards []Commitment `json:"shards"`
}

// A Commitment is one shard's range and data commitment.
type Commitment struct {
	Shard uint32 `json:"shard"`
	Lo    Hex    `json:"lo"`
	Hi    Hex    `json:"hi"`
	Data  []byte `json:"data"`
}

func (c *Commitment) forClient() client.Commitment {
	out := client.Commitment{Shard: verify.Shard{Number: c.Shard, Lo: c.Lo, Hi: c.Hi}}
	copy(out.Data[:], c.Data)
	return out
}

// Pages is a piece of one shard's keys and value hashes, at the epoch of the last Audit.
type Pages struct {
	Node  string        `json:"node"`
	Shard uint32        `json:"shard"`
	First bool          `json:"first,omitempty"`
	Last  bool          `json:"last,omitempty"`
	Pages []client.Page `json:"pages"`
}

// A Demand says what the registry must do until the Release of its id. Only
// someone who knows what state the cluster is in can make one.
type Demand struct {
	ID     int      `json:"id"`
	Kind   Duty     `json:"kind"`
	Keys   []Hex    `json:"keys,omitempty"`
	Shards []uint32 `json:"shards,omitempty"`
	// KeptFrom is the first epoch of which no disk has lost a copy before a MustServe.
	KeptFrom uint64 `json:"kept_from,omitempty"`
}

// A Release ends a Demand.
type Release struct {
	ID int `json:"id"`
	// Excused are the shards of a MustFreeze that were given new members meanwhile.
	Excused []uint32 `json:"excused,omitempty"`
}

// A Duty is a kind of Demand.
type Duty string

// The duties.
const (
	// MustSeal means that a write to each of Keys is acknowledged.
	MustSeal Duty = "seal"
	// MustHold means that two nodes prove each of Keys from their own replicas,
	// at an epoch no older than the key's last acknowledgement.
	MustHold Duty = "hold"
	// MustFreeze means that Shards have no quorum: roots keep coming, the shards'
	// commitments stay as they are, and writes to Keys are refused. Keys[i] lies in Shards[i].
	MustFreeze Duty = "freeze"
	// MustServe means that at most one process is faulty: roots come on time, and a client
	// with the default patience gets an outcome for each write, and a proof for each read inside the window.
	MustServe Duty = "serve"
)

// A log appends events to a history. It is safe for concurrent use.
type log struct {
	mu      sync.Mutex
	started time.Time
	out     *bufio.Writer // keeps the first error for flush
}

func (l *log) add(e Event) {
	e.Ms = time.Since(l.started).Milliseconds()
	line, err := json.Marshal(e)
	if err != nil {
		panic(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _ = l.out.Write(append(line, '\n'))
}

func (l *log) flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.out.Flush()
}

// events yields a history's events, of which the first is a Start. A last line
// that was cut short is left out, since a recorder's machine can fail too.
func events(r io.Reader) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		decoder := json.NewDecoder(r)
		for line := 1; ; line++ {
			e := new(Event)
			err := decoder.Decode(e)
			switch {
			case line > 1 && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)):
				return
			case err != nil:
				err = fmt.Errorf("line %d: %w", line, err)
			case (line == 1) != (e.Start != nil):
				err = fmt.Errorf("line %d: a history has one start, on its first line", line)
			case line == 1 && (e.Start.Version < 1 || e.Start.Version > Version):
				err = fmt.Errorf("the history has version %d, and this program reads 1 to %d", e.Start.Version, Version)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}
