package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// maxTraceLineBytes bounds a line, which holds two keys at most.
const maxTraceLineBytes = 64 << 10

// A traceLine is one line of a trace:
//
//	{"at_ms":0,"phase":"preload","op":"put","key":"a/1","value_size":200}
//	{"at_ms":20,"phase":"run","op":"range","key":"a/","end":"a0","limit":100}
type traceLine struct {
	AtMS         float64 `json:"at_ms"`
	Phase        string  `json:"phase"`
	Op           string  `json:"op"`
	Key          string  `json:"key"`
	KeyHex       string  `json:"key_hex"`
	End          string  `json:"end"`
	EndHex       string  `json:"end_hex"`
	ValueSize    int     `json:"value_size"`
	Limit        int     `json:"limit"`
	EpochsBehind int     `json:"epochs_behind"`
}

var traceKinds = map[string]Kind{"put": Put, "delete": Delete, "get": Get, "range": Range}

// ReadTrace reads a whole trace, and returns the share of one of several load
// machines. All of a key's operations go to one machine.
func ReadTrace(r io.Reader, part, parts, lanes int) (Load, error) {
	var load Load
	preload, run := make([][]Op, lanes), make([][]Op, lanes)
	text, err := userfile.Decode(r)
	if err != nil {
		return Load{}, err
	}
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, maxTraceLineBytes)
	preloadedAt := map[string]int{} // where in its lane each key is
	number := uint64(1)
	for ; lines.Scan(); number++ {
		line := bytes.TrimPrefix(lines.Bytes(), []byte(userfile.ByteOrderMark))
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		op, preloads, err := parseTraceLine(line)
		if err != nil {
			return Load{}, fmt.Errorf("trace line %d: %w", number, err)
		}
		h := fnv.New64a()
		_, _ = h.Write(op.Key)
		keyHash := mix(h.Sum64())
		op.ValueSeed = keyHash + number
		if !preloads {
			load.Duration = max(load.Duration, op.At)
		}
		switch lane := keyHash / uint64(parts) % uint64(lanes); {
		case keyHash%uint64(parts) != uint64(part):
		case preloads:
			// The preload's writes are not ordered, so only a key's last line is sent.
			op.At = 0
			if i, again := preloadedAt[string(op.Key)]; again {
				preload[lane][i] = op
				continue
			}
			preloadedAt[string(op.Key)], preload[lane] = len(preload[lane]), append(preload[lane], op)
			load.PreloadCount++
		default:
			if run[lane] = append(run[lane], op); op.Kind >= Get {
				load.ReadCount++
			}
		}
	}
	if err := lines.Err(); err != nil {
		return Load{}, fmt.Errorf("trace line %d: %w", number, err)
	}
	load.Preload, load.Run = inOrder(preload), inOrder(run)
	return load, nil
}

// EndAt leaves out the operations of a trace that are due at end or later.
func (l *Load) EndAt(end time.Duration) {
	l.Duration, l.ReadCount = min(l.Duration, end), 0
	for i, lane := range l.Run {
		ops := slices.DeleteFunc(slices.Collect(lane), func(op Op) bool { return op.At >= end })
		for _, op := range ops {
			if op.Kind >= Get {
				l.ReadCount++
			}
		}
		l.Run[i] = slices.Values(ops)
	}
}

func inOrder(lanes [][]Op) (seqs []iter.Seq[Op]) {
	for _, ops := range lanes {
		slices.SortStableFunc(ops, func(a, b Op) int { return cmp.Compare(a.At, b.At) })
		seqs = append(seqs, slices.Values(ops))
	}
	return seqs
}

func parseTraceLine(data []byte) (op Op, preloads bool, err error) {
	var l traceLine
	if err := json.Unmarshal(data, &l); err != nil {
		return op, false, err
	}
	kind, known := traceKinds[l.Op]
	key, keyErr := textOrHex("key", l.Key, l.KeyHex)
	end, endErr := textOrHex("end", l.End, l.EndHex)
	preloads = l.Phase == "preload"
	switch {
	case !known:
		err = fmt.Errorf(`"op" is %q; want put, delete, get or range`, l.Op)
	case !preloads && l.Phase != "run" && l.Phase != "":
		err = fmt.Errorf(`"phase" is %q; want preload or run`, l.Phase)
	case preloads && kind != Put && kind != Delete:
		err = errors.New("a preload line puts or deletes")
	case keyErr != nil || endErr != nil:
		err = errors.Join(keyErr, endErr)
	case len(key) == 0 && kind != Range || len(key) > client.MaxKeyBytes:
		err = fmt.Errorf("the key has %d bytes; keys have 1 to %d", len(key), client.MaxKeyBytes)
	case l.ValueSize < 0 || l.ValueSize > client.MaxValueBytes:
		err = fmt.Errorf(`"value_size" is %d; values have 0 to %d bytes`, l.ValueSize, client.MaxValueBytes)
	case l.AtMS < 0 || l.Limit < 0 || l.EpochsBehind < 0:
		err = errors.New(`"at_ms", "limit" and "epochs_behind" cannot be negative`)
	}
	return Op{
		At: time.Duration(l.AtMS * float64(time.Millisecond)), Kind: kind, Key: key,
		ValueSize: l.ValueSize, End: end, Limit: l.Limit, EpochsBehind: l.EpochsBehind,
	}, preloads, err
}

func textOrHex(field, text, hexText string) ([]byte, error) {
	if hexText == "" {
		return []byte(text), nil
	}
	if text != "" {
		return nil, fmt.Errorf("both %q and %q are given", field, field+"_hex")
	}
	b, err := hex.DecodeString(hexText)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", field+"_hex", err)
	}
	return b, nil
}
