package httpwire

import (
	"fmt"
	"net/http"
)

// HeaderRetryAfterMs is Retry-After in whole milliseconds. With Overloaded it is about all of the node's reads, and otherwise about the one question.
const HeaderRetryAfterMs = "Retry-After-Ms"

// A Code says why a request was refused, and so what a client should do.
type Code string

// The codes.
const (
	BadInput        Code = "bad_input"        // the request is wrong; do not repeat it
	TooLarge        Code = "too_large"        // send less in one request
	NotFound        Code = "not_found"        // no such path, or no such shard at that epoch
	BadMethod       Code = "bad_method"       // the path does not take this method
	Forbidden       Code = "forbidden"        // writes need a publisher's client certificate
	WrongRegistry   Code = "wrong_registry"   // the node is not of the registry that the query names
	ConditionFailed Code = "condition_failed" // a read's If-Match is false
	FutureEpoch     Code = "future_epoch"     // not sealed yet, as far as this node knows
	OutsideWindow   Code = "outside_window"   // no longer provable, on any node
	NotHeld         Code = "not_held"         // this node lacks that shard at that epoch; ask Error.Nodes
	Recovering      Code = "recovering"       // this replica has not reproduced the sealed commitment yet; ask another
	Stale           Code = "stale"            // this node is far behind the newest epoch; ask another
	Overloaded      Code = "overloaded"       // back off, or ask another
	Unavailable     Code = "unavailable"      // a sealer or the disk did not answer; ask another
)

// HTTPStatus returns the status that goes with c when there is no redirect.
func (c Code) HTTPStatus() int {
	switch c {
	case BadInput:
		return http.StatusBadRequest
	case TooLarge:
		return http.StatusRequestEntityTooLarge
	case NotFound:
		return http.StatusNotFound
	case BadMethod:
		return http.StatusMethodNotAllowed
	case Forbidden:
		return http.StatusForbidden
	case FutureEpoch:
		return http.StatusTooEarly
	case OutsideWindow:
		return http.StatusGone
	case ConditionFailed:
		return http.StatusPreconditionFailed
	case NotHeld, WrongRegistry:
		return http.StatusMisdirectedRequest
	case Overloaded:
		return http.StatusTooManyRequests
	default:
		return http.StatusServiceUnavailable
	}
}

// An Error is the body, always in JSON, of every refusal and redirect.
type Error struct {
	Code    Code    `json:"error"`
	Message string  `json:"message"`
	Epoch   uint64  `json:"epoch"`           // the newest that this node knows
	Nodes   []Node  `json:"nodes,omitempty"` // others that may be able to answer
	Next    Landing `json:"next,omitzero"`   // only with OutsideWindow
}

// A Landing is the first epoch after a refused one at which the key may be provable.
type Landing struct {
	Epoch uint64 `json:"epoch"`
	// Expiring says that it is the oldest of the window or of the retention, and so is about to go too.
	Expiring bool `json:"expiring"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }
