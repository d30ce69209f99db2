package importer

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/jsonobject"
)

// This file reads a transaction, which has a line for each key:
//
//	{"put":"release/zlib/1.3","value":"ab12","if_absent":true}
//	{"delete":"draft/zlib"}
//	{"check":"owner/zlib","if_value_hash":"c4…"}
//	{"end":true}
//
// The last line shows that none is missing, and only a pipe needs it.
// Keys and values are spelled as in an import. Other members are refused, since a misspelt
// condition must not lapse.

var (
	verbs      = []string{"put", "delete", "check"}
	txnMembers = []string{
		"put", "delete", "check", "value", "if_absent", "if_value_hash", "put_hex", "delete_hex", "check_hex", "value_hex", "end",
	}
)

const (
	// maxTxnLines lets each key have a write and a check.
	maxTxnLines = 2 * client.MaxTxnKeys
	// maxTxnText leaves room for the largest transaction with every byte escaped, in UTF-16.
	maxTxnText = 16 * client.MaxTxnBytes
)

// ErrTxnTooLarge means that the input was not read to its end, since no transaction could hold it.
var ErrTxnTooLarge = fmt.Errorf("the input is larger than a transaction, which has at most %d keys, "+
	"%d bytes of keys and values, and %d bytes in a value", client.MaxTxnKeys, client.MaxTxnBytes, client.MaxValueBytes)

var errTxnUnended = errors.New(`it lacks the last line {"end":true}, so it may have been cut short; if it is whole, add that, or give a file`)

// ReadTxn reads a whole transaction, and stops at the first bad line with a *LineError.
// Of the options it uses HexKeys and Piped. The result has yet to be validated.
func ReadTxn(r io.Reader, o Options) (t client.Txn, _ error) {
	ended := false
	limited := &io.LimitedReader{R: r, N: maxTxnText}
	in, line, err := firstLine(limited, nil)
	if err == nil && bytes.TrimSpace(line)[0] == '[' {
		err = &LineError{in.number, errors.New("it starts a JSON array, not one object a line (jq -c '.[]' converts)")}
	}
	for ; err == nil && limited.N > 0; line, err = in.next() {
		// Each of several joined files may start with a mark.
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))); len(line) == 0 {
			continue
		}
		members, err := parseTxnLine(line)
		switch {
		case err != nil:
		case ended:
			err = errors.New("it follows the transaction's end")
		case members["end"] == nil:
			err = addLine(&t, members, o.HexKeys)
		case len(members) > 1 || string(members["end"]) != "true":
			err = errors.New(`the end is the line {"end":true}, with nothing else`)
		default:
			ended = true
		}
		if err != nil {
			return client.Txn{}, &LineError{in.number, err}
		}
		if len(t.Writes)+len(t.Checks) > maxTxnLines {
			return client.Txn{}, ErrTxnTooLarge
		}
	}
	switch {
	case limited.N == 0, in != nil && len(in.line) > maxLineBytes:
		return client.Txn{}, ErrTxnTooLarge
	case !isEnd(err):
		return client.Txn{}, err
	case o.Piped && !ended:
		return client.Txn{}, errTxnUnended
	}
	return t, nil
}

// A txnLine has the JSON text of each member.
type txnLine map[string]json.RawMessage

func parseTxnLine(text []byte) (txnLine, error) {
	if !utf8.Valid(text) {
		return nil, errors.New("it is not UTF-8, or has half of a UTF-16 character: " +
			"save the file as UTF-8, or give raw bytes as put_hex and value_hex")
	}
	members, err := jsonobject.Members(text)
	if err != nil {
		return nil, err
	}
	line := txnLine{}
	for _, m := range members {
		i := slices.IndexFunc(txnMembers, func(name string) bool { return names(m.Name, name) })
		switch {
		case i < 0:
			return nil, fmt.Errorf("it has the member %.40q; there are only %s", m.Name, strings.Join(txnMembers, ", "))
		case line[txnMembers[i]] != nil:
			return nil, fmt.Errorf("it has two members called %s", txnMembers[i])
		}
		line[txnMembers[i]] = m.Value
	}
	return line, nil
}

func (l txnLine) has(name string) bool { return l[name] != nil || l[name+hexSuffix] != nil }

func (l txnLine) bytes(name string, isHex bool) ([]byte, error) {
	f, err := jsonField(name, l[name], l[name+hexSuffix])
	if err != nil {
		return nil, err
	}
	f.isHex = f.isHex || isHex
	return f.decode(name)
}

func (l txnLine) condition(w *client.Write) error {
	switch text := string(l["if_absent"]); text {
	case "", "false", "true":
		w.IfAbsent = text == "true"
	default:
		return errors.New("if_absent is true or false, without quotes")
	}
	if l["if_value_hash"] == nil {
		return nil
	}
	var digits string
	_ = json.Unmarshal(l["if_value_hash"], &digits) // What is no string leaves no digits.
	hash, err := hex.DecodeString(digits)
	switch {
	case err != nil || len(hash) != len(w.IfValueHash):
		return errors.New("if_value_hash is a SHA-256 in 64 hex digits")
	case w.IfAbsent:
		return errors.New("it has both if_absent and if_value_hash")
	}
	w.IfValueHash = (*[32]byte)(hash)
	return nil
}

func addLine(t *client.Txn, line txnLine, hexKeys bool) (err error) {
	given := slices.DeleteFunc(slices.Clone(verbs), func(verb string) bool { return !line.has(verb) })
	if len(given) != 1 {
		return errors.New("it must have exactly one of put, delete and check")
	}
	verb := given[0]
	if key := line[verb]; key != nil && bytes.IndexByte([]byte("{[tf"), key[0]) >= 0 {
		return fmt.Errorf("%s takes a key, which is a string or a number", verb)
	}
	w := client.Write{Delete: verb == "delete"}
	if w.Key, err = line.bytes(verb, hexKeys); err != nil {
		return err
	}
	switch err = line.condition(&w); {
	case err != nil:
	case verb == "put":
		w.Value, err = line.bytes("value", false)
	case line.has("value"):
		err = fmt.Errorf("a %s has no value; to require one, give its if_value_hash", verb)
	case verb == "check" && !w.IfAbsent && w.IfValueHash == nil:
		err = errors.New(`a check needs "if_absent":true or an if_value_hash`)
	}
	if err != nil {
		return err
	}
	if verb == "check" {
		t.Checks = append(t.Checks, client.Check{Key: w.Key, ValueHash: w.IfValueHash})
	} else {
		t.Writes = append(t.Writes, w)
	}
	return nil
}
