package server

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"github.com/shardroot/shardroot/internal/net/http1"
)

// This file reads a request's head as RFC 9112 defines it. Wherever that lets a
// server either repair a message or refuse it, this one refuses: a proxy in front
// may have repaired it in another way, and would then see other requests than we do.

const (
	// MaxFields bounds the header fields of a request, and its trailer fields.
	MaxFields = 100
	// requestBytes is what a request holds beside its head: a deeper stack, and a short reply.
	requestBytes = 24 << 10
	// A byte of a head is held up to headGrowth times: as it came, as text, and decoded.
	headGrowth = 4
	// fieldBytes is what a field takes in an http.Header, beside its text.
	fieldBytes = 128
)

// RequestBytes returns the memory of a request whose head has so many bytes and fields.
func RequestBytes(headBytes, fields int) int64 {
	return requestBytes + headGrowth*int64(headBytes) + fieldBytes*int64(fields)
}

// A refusal is the status that answers a request which no handler may see.
type refusal int

func (r refusal) Error() string { return http.StatusText(int(r)) }

const (
	errMalformed refusal = http.StatusBadRequest
	errTooLong   refusal = http.StatusRequestHeaderFieldsTooLarge
)

// readSection returns the lines up to the next empty one, each with its CRLF. It
// appends to lines, and calls grow once if they outgrow that.
func readSection(in *bufio.Reader, lines []byte, grow func()) (_ []byte, count int, err error) {
	for start := 0; ; {
		part, err := in.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, 0, err
		}
		if need := len(lines) + len(part); need > http1.MaxHeadBytes || count > 1+MaxFields {
			return nil, count, errTooLong
		} else if need > cap(lines) {
			grow()
			lines = append(make([]byte, 0, http1.MaxHeadBytes), lines...)
		}
		if lines = append(lines, part...); err != nil {
			continue
		}
		switch line := lines[start:]; {
		case !bytes.HasSuffix(line, []byte("\r\n")):
			return nil, 0, errMalformed
		case len(line) == 2:
			return lines[:start], count, nil
		}
		start, count = len(lines), count+1
	}
}

// parseHead fills r from a request line and so many fields. It leaves r.Body to the
// caller, and sets r.ContentLength to -1 if the body is chunked.
func parseHead(r *http.Request, head string, fields int) error {
	line, rest, _ := strings.Cut(head, "\r\n")
	if err := parseRequestLine(r, line); err != nil {
		return err
	}
	r.Header = make(http.Header, fields)
	var hosts int
	for values := make([]string, fields); rest != ""; values = values[1:] {
		line, rest, _ = strings.Cut(rest, "\r\n")
		name, value, ok := parseField(line)
		if !ok {
			return errMalformed
		}
		name, values[0] = textproto.CanonicalMIMEHeaderKey(name), value
		if name == "Host" {
			hosts, r.Host = hosts+1, value
		} else if earlier := r.Header[name]; earlier != nil {
			r.Header[name] = append(earlier, value)
		} else {
			r.Header[name] = values[:1:1]
		}
	}
	if hosts > 1 || r.ProtoMinor > 0 && r.Host == "" || !hostBytes.spell(r.Host) {
		return errMalformed
	}
	if r.URL.Host != "" {
		r.Host = r.URL.Host
	}
	if expect := r.Header["Expect"]; len(expect) > 1 || len(expect) == 1 && !strings.EqualFold(expect[0], "100-continue") {
		return refusal(http.StatusExpectationFailed)
	}
	connection := r.Header["Connection"]
	r.Close = lists(connection, "close") || r.ProtoMinor == 0 && !lists(connection, "keep-alive")
	return parseFraming(r)
}

func parseRequestLine(r *http.Request, line string) (err error) {
	r.Method, line, _ = strings.Cut(line, " ")
	r.RequestURI, r.Proto, _ = strings.Cut(line, " ")
	var ok bool
	if r.ProtoMajor, r.ProtoMinor, ok = http.ParseHTTPVersion(r.Proto); !ok || r.Method == "" || !tokenBytes.spell(r.Method) {
		return errMalformed
	}
	switch {
	case r.ProtoMajor != 1:
		return refusal(http.StatusHTTPVersionNotSupported)
	case r.Method == http.MethodConnect:
		// A proxy would take a status of 200 for the start of a tunnel.
		return refusal(http.StatusNotImplemented)
	}
	if r.URL, err = url.ParseRequestURI(r.RequestURI); err != nil {
		return errMalformed
	}
	return nil
}

// parseField refuses a line that continues another, and a space before the colon.
func parseField(line string) (name, value string, ok bool) {
	name, value, ok = strings.Cut(line, ":")
	return name, strings.Trim(value, " \t"), ok && name != "" && tokenBytes.spell(name) && valueBytes.spell(value)
}

// parseFraming decides where the body ends (section 6.3).
func parseFraming(r *http.Request) error {
	codings, lengths := r.Header["Transfer-Encoding"], r.Header["Content-Length"]
	switch {
	case len(codings)+len(lengths) > 1, len(codings) == 1 && r.ProtoMinor == 0:
		return errMalformed
	case len(lengths) == 1:
		n, err := strconv.ParseUint(lengths[0], 10, 63)
		if r.ContentLength = int64(n); err != nil {
			return errMalformed
		}
	case len(codings) == 1:
		if last := codings[0][strings.LastIndexByte(codings[0], ',')+1:]; !isToken(last, "chunked") {
			return errMalformed
		} else if len(last) < len(codings[0]) {
			return refusal(http.StatusNotImplemented)
		}
		r.ContentLength = -1
		delete(r.Header, "Transfer-Encoding")
	}
	return nil
}

// lists reports whether some of a field's lines has token among its comma-separated values.
func lists(lines []string, token string) bool {
	for _, line := range lines {
		for element := range strings.SplitSeq(line, ",") {
			if isToken(element, token) {
				return true
			}
		}
	}
	return false
}

// isToken ignores the case of ASCII letters only. Unicode also folds the Kelvin sign to k.
func isToken(element, token string) bool {
	element = strings.Trim(element, " \t")
	return len(element) == len(token) && strings.EqualFold(element, token)
}

// An alphabet is a set of bytes.
type alphabet [256]bool

var (
	tokenBytes = newAlphabet('~', "\t \"(),/:;<=>?@[\\]{}")
	hostBytes  = newAlphabet('~', "\t \"#/<>?@\\^`{|}")
	valueBytes = newAlphabet(0xff, "\x7f")
)

// newAlphabet returns the tab and the bytes from the space to last, with exceptions.
func newAlphabet(last int, except string) *alphabet {
	a := new(alphabet)
	for b := range a {
		a[b] = (b == '\t' || ' ' <= b && b <= last) && strings.IndexByte(except, byte(b)) < 0
	}
	return a
}

func (a *alphabet) spell(s string) bool {
	for i := range len(s) {
		if !a[s[i]] {
			return false
		}
	}
	return true
}
