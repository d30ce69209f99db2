package main

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"sync"
	"time"
)

// An event is one line of a history. Keys are spelled by keyName, and values by a hash.
type event struct {
	Kind   string  `json:"kind"` // write, read, range, root, sum, frozen, copies, fault, problem, refusal
	T0     float64 `json:"t0,omitempty"`
	T1     float64 `json:"t1,omitempty"`
	Client int     `json:"client,omitempty"`
	Key    string  `json:"key,omitempty"`
	End    string  `json:"end,omitempty"`
	Val    string  `json:"val,omitempty"` // empty for a delete or an absence
	Epoch  uint64  `json:"epoch,omitempty"`
	Node   string  `json:"node,omitempty"`
	Note   string  `json:"note,omitempty"`

	// Writes. All calls for one write share Serial.
	Serial  int64  `json:"serial,omitempty"`
	Txn     int64  `json:"txn,omitempty"`  // shared by a transaction's writes and checks
	Cond    string `json:"cond,omitempty"` // "absent", or a value's name
	Seen    uint64 `json:"seen,omitempty"` // newest epoch that any client saw before the first call
	IDEpoch uint64 `json:"id_epoch,omitempty"`
	Raw     bool   `json:"raw,omitempty"` // over HTTP, where a refusal covers one attempt
	Outcome string `json:"outcome,omitempty"`
	Reason  string `json:"reason,omitempty"`

	// Reads.
	Asked   uint64      `json:"asked,omitempty"` // AtEpoch
	Floor   uint64      `json:"floor,omitempty"` // the least epoch that was promised
	Records [][2]string `json:"records,omitempty"`

	// Roots, sums and frozen shards.
	Root   string `json:"root,omitempty"`
	Want   string `json:"want,omitempty"`
	Millis int64  `json:"ms,omitempty"`
	Count  int    `json:"count,omitempty"`

	// Statements.
	Beat        uint64 `json:"beat,omitempty"`
	JudgedFrom  uint64 `json:"judged_from,omitempty"`
	WindowStart uint64 `json:"window_start,omitempty"`
}

type history struct {
	mu     sync.Mutex
	start  time.Time
	events []event
}

func (h *history) now() float64 { return time.Since(h.start).Seconds() }

func (h *history) add(e event) {
	e.T1 = h.now()
	h.mu.Lock()
	h.events = append(h.events, e)
	h.mu.Unlock()
}

func (h *history) snapshot() []event {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.events[:len(h.events):len(h.events)]
}

var written int

// save appends the events that are not yet in the file.
func save(path string, events []event) error {
	events, written = events[written:], len(events)
	f, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	enc := json.NewEncoder(w)
	for _, e := range events {
		if err := enc.Encode(e); err != nil {
			return err
		}
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return f.Close()
}

func load(path string) (events []event, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for dec := json.NewDecoder(bufio.NewReader(f)); dec.More(); {
		var e event
		if err := dec.Decode(&e); err != nil {
			return nil, err
		}
		events = append(events, e)
	}
	return events, nil
}

func hashName(sum [32]byte) string { return hex.EncodeToString(sum[:8]) }
func valueName(v []byte) string    { return hashName(sha256.Sum256(v)) }

// keyName keeps byte order and survives JSON: each byte becomes one code point.
func keyName(k []byte) string {
	r := make([]rune, len(k))
	for i, b := range k {
		r[i] = rune(b)
	}
	return string(r)
}
