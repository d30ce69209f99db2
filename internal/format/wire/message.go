// Package wire defines what nodes and sealers say to each other.
//
// Stream messages are one-way and may be lost, doubled or reordered; their
// senders repeat what matters. Requests are answered outside the receiver's
// event loop. The transport authenticates the sender of both, so no message
// names its own.
//
// A message is encoded as a format version, its kind, and its fields.
package wire

import (
	"fmt"
	"reflect"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
)

const (
	// Version is the format version of batches and of the other records of a WAL.
	Version = 1
	// messageVersion is that of every message in format 4.
	messageVersion = 2
)

// MaxMessageBytes bounds one encoded message, unless it is from one sealer to another.
const MaxMessageBytes = 64 << 20

// A Message is a pointer to one of this package's registered types. It must
// not be changed once sent.
type Message interface{ codec.Walker }

// A Heartbeat is a stream message that, when IsHeartbeat says so, may overtake
// others. It then does not wait behind a large message.
type Heartbeat interface{ IsHeartbeat() bool }

var (
	kindOf = map[reflect.Type]uint8{}
	typeOf = map[uint8]reflect.Type{}
)

// register gives kinds first, first+1, ... to messages. Each file has its own
// run of kinds, and adds to its end only.
func register(first uint8, messages ...Message) {
	for i, m := range messages {
		kind, t := first+uint8(i), reflect.TypeOf(m)
		if typeOf[kind] != nil {
			panic(fmt.Sprintf("wire: kind %d is registered twice", kind))
		}
		kindOf[t], typeOf[kind] = kind, t.Elem()
	}
}

// failureFormat is the one in which a Failure is always written. Its form never changes, so that
// a release can tell any other since then why it does not answer.
const failureFormat release.Format = 4

// An Envelope is a Message of any kind.
type Envelope struct{ Message Message }

// Walk implements codec.Walker.
func (e *Envelope) Walk(c *codec.C) {
	format := release.InUse()
	if _, fails := e.Message.(*Failure); fails {
		format = failureFormat
	}
	version := format.WalkVersion(c, messageVersion)
	kind := kindOf[reflect.TypeOf(e.Message)]
	codec.Uint(c, &kind)
	if version < messageVersion || !release.Oldest.In(c) && typeOf[kind] != reflect.TypeFor[Failure]() {
		c.Fail("a message of a release that has no format in common with this")
	}
	if c.Decoding() {
		t := typeOf[kind]
		if t == nil {
			c.Fail("unknown message kind")
			return
		}
		e.Message = reflect.New(t).Interface().(Message)
	}
	e.Message.Walk(c)
}

// Append appends the encoding of m to dst.
func Append(dst []byte, m Message) []byte { return codec.Append(dst, &Envelope{m}) }

// Decode parses one message, which aliases data.
func Decode(data []byte) (Message, error) { return decodeWith(codec.Decode, data) }

// DecodeCopy parses one message, and leaves data free to be reused.
func DecodeCopy(data []byte) (Message, error) { return decodeWith(codec.DecodeCopy, data) }

func decodeWith(decode func([]byte, codec.Walker) error, data []byte) (Message, error) {
	var e Envelope
	if err := decode(data, &e); err != nil {
		return nil, fmt.Errorf("wire: %w", err)
	}
	return e.Message, nil
}

// As returns the reply to a request as the type that the caller expects.
func As[T Message](reply Message, err error) (T, error) {
	t, ok := reply.(T)
	if err == nil && !ok {
		err = fmt.Errorf("wire: got a %T in reply, want %T", reply, t)
	}
	return t, err
}
