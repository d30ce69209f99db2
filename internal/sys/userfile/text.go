package userfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// This file reads text as editors, spreadsheets and shells save it.

// ByteOrderMark starts many files, and so some lines of files that were joined.
const ByteOrderMark = "\ufeff"

// ReadText is os.ReadFile followed by Text.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if data, err = Text(data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return data, nil
}

// Text returns the content of a file as if it had been saved in UTF-8, with
// no byte-order marks and with LF for its line ends. It refuses what is no text.
func Text(data []byte) (text []byte, err error) {
	data, err = withLF(data, true)
	for line := range bytes.Lines(data) {
		text = append(text, bytes.TrimLeft(line, ByteOrderMark)...)
	}
	return text, err
}

// List is Text for a file whose lines may start with any character. It drops only the file's first mark.
// Beside LF, it refuses a CR within a line, which could be either data or a line end.
func List(data []byte) ([]byte, error) { return withLF(data, false) }

func withLF(data []byte, anyCREndsLine bool) ([]byte, error) {
	var text []byte
	r, err := Unmarked(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(data, []byte("\n")) {
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	number := 0
	for whole := range bytes.Lines(data) {
		number++
		line := bytes.TrimRight(whole, "\r\n")
		if StartsUTF16(line) {
			return nil, fmt.Errorf("a file in UTF-16 starts on line %d; save each as UTF-8 before joining them", number)
		} else if len(bytes.Trim(line, "\x00")) < len(line) {
			// A NUL within a line may be part of a key. UTF-16 has one beside each line end.
			return nil, fmt.Errorf("line %d has NUL bytes: the file is compressed, binary or UTF-16 without a byte-order mark; save it as UTF-8 text", number)
		} else if !anyCREndsLine && bytes.ContainsRune(line, '\r') {
			return nil, fmt.Errorf("line %d has a carriage return within it; give all lines the same end, or if it is data, use --hex", number)
		}
		if text = append(text, bytes.ReplaceAll(line, []byte("\r"), []byte("\n"))...); whole[len(whole)-1] == '\n' {
			text = append(text, '\n')
		}
	}
	return text, nil
}

// Decode returns r's bytes, turned into UTF-8 if they start with the mark of UTF-16.
// It is for streams, and keeps marks and line ends.
func Decode(r io.Reader) (io.Reader, error) {
	in := bufio.NewReader(r)
	start, err := in.Peek(2)
	if err != nil && err != io.EOF { // One that only wraps io.EOF is a failure.
		return nil, err
	}
	if order := utf16Order(start); order != nil {
		return transform.NewReader(in, fromUTF16{order: order}), nil
	}
	return in, nil
}

// Unmarked is Decode without the mark at the start.
func Unmarked(r io.Reader) (io.Reader, error) {
	text, err := Decode(r)
	if err != nil {
		return nil, err
	}
	in := bufio.NewReader(text)
	start, err := in.Peek(len(ByteOrderMark))
	if string(start) == ByteOrderMark {
		_, err = in.Discard(len(start))
	} else if errors.Is(err, io.EOF) {
		err = nil
	}
	return in, err
}

// StartsUTF16 reports whether a line is the first of a file in UTF-16.
func StartsUTF16(line []byte) bool { return utf16Order(line) != nil && bytes.IndexByte(line, 0) >= 0 }

// utf16Order returns the byte order that text's first two bytes mark, or nil.
func utf16Order(text []byte) binary.ByteOrder {
	switch string(text[:min(2, len(text))]) {
	case "\xff\xfe":
		return binary.LittleEndian
	case "\xfe\xff":
		return binary.BigEndian
	}
	return nil
}

// fromUTF16 turns UTF-16 into UTF-8, and half of a character into a byte that UTF-8 never
// has. The decoder of x/text would make it U+FFFD, which a record may rightly hold.
type fromUTF16 struct {
	transform.NopResetter
	order binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d fromUTF16) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for read < len(src) {
		rest, r, size := src[read:], rune(-1), 1
		if len(rest) >= 2 {
			r, size = rune(d.order.Uint16(rest)), 2
		}
		if utf16.IsSurrogate(r) && len(rest) >= 4 {
			if pair := utf16.DecodeRune(r, rune(d.order.Uint16(rest[2:]))); pair != utf8.RuneError {
				r, size = pair, 4
			}
		}
		switch {
		case len(dst)-written < utf8.UTFMax:
			return written, read, transform.ErrShortDst
		case utf8.ValidRune(r):
			written += utf8.EncodeRune(dst[written:], r)
		case len(rest) < 4 && !atEOF:
			return written, read, transform.ErrShortSrc
		default:
			dst[written] = 0xff
			written++
		}
		read += size
	}
	return written, read, nil
}
