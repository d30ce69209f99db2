package release

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/format/codec"
)

const maxGreetingBytes, maxNameBytes = 8 << 10, 128

// A Greeting is what a process says first to a peer. Every release must read every other's, so it is
// JSON, and fields that are not known are passed over:
//
//	{"release":"v0.5.0","oldest_format":4,"newest_format":5,"format":4,"domain":"rack-1"}
type Greeting struct {
	Program
	// Format is that of its folder. If it is before Oldest, the process waits to convert that.
	Format Format `json:"format"`
	Domain string `json:"domain,omitempty"`
}

// Ungreeting stands for the releases that had no greeting.
var Ungreeting = Greeting{Program: Program{"b9282241 or earlier", 1, 3}, Format: 3}

// Fits reports whether each of two processes can read what the other sends.
func (g Greeting) Fits(other Greeting) bool {
	return g.Knows(max(other.Format, other.Oldest)) && other.Knows(max(g.Format, g.Oldest))
}

// Bytes returns what ParseGreeting reads.
func (g Greeting) Bytes() []byte {
	data, _ := json.Marshal(g) // It has only strings and numbers.
	return data
}

// IsGreeting tells a greeting from the messages and calls that share its connection.
func IsGreeting(data []byte) bool { return len(data) > 0 && data[0] == '{' }

// ParseGreeting reads a peer's greeting.
func ParseGreeting(data []byte) (g Greeting, _ error) {
	if !IsGreeting(data) || len(data) > maxGreetingBytes {
		return g, errors.New("release: that is no greeting")
	}
	if err := json.Unmarshal(data, &g); err != nil {
		return g, fmt.Errorf("release: a greeting: %w", err)
	}
	if g.Oldest == 0 || max(g.Oldest, g.Format) > g.Newest || len(g.Release) > maxNameBytes {
		return g, errors.New("release: a greeting has impossible formats, or too long a name")
	}
	return g, nil
}

// Walk implements codec.Walker.
func (p *Program) Walk(c *codec.C) {
	c.String(&p.Release)
	codec.Uint(c, &p.Oldest)
	codec.Uint(c, &p.Newest)
}
