package cli

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Keys and values are anybody's bytes, and so is whatever a node says, down to
// the addresses in an error. This file keeps them from driving a terminal.

// inline returns b as it is if that is one line of plain text, and otherwise
// quoted as a Go string.
func inline(b []byte) string { return plainOrQuoted(string(b), "") }

// block is inline for text that may span lines.
func block(b []byte) string { return plainOrQuoted(string(b), "\n\t") }

func plainOrQuoted(s, allowed string) string {
	unsafe := func(r rune) bool { return !unicode.IsGraphic(r) && !strings.ContainsRune(allowed, r) }
	if s == "" || s[0] == '"' || !utf8.ValidString(s) || strings.ContainsFunc(s, unsafe) {
		return strconv.QuoteToGraphic(s)
	}
	return s
}

// inert is the last guard on a message for people. It escapes all that is not
// printable but newlines and tabs, and leaves what inline made as it is.
func inert(message string) string {
	return escape(message, func(r rune) bool { return !unicode.IsGraphic(r) && r != '\n' && r != '\t' })
}

// inertJSON escapes DEL and the C1 controls, which encoding/json passes on.
func inertJSON(line string) string {
	return escape(line, func(r rune) bool { return r >= 0x7f && unicode.IsControl(r) })
}

func escape(s string, unsafe func(rune) bool) string {
	if utf8.ValidString(s) && !strings.ContainsFunc(s, unsafe) {
		return s
	}
	var out []byte
	for _, r := range s {
		if unsafe(r) {
			out = fmt.Appendf(out, `\u%04x`, r)
		} else {
			out = utf8.AppendRune(out, r)
		}
	}
	return string(out)
}

// warn writes a line to standard error. There is nowhere to report that it failed.
func (a *app) warn(format string, args ...any) {
	fmt.Fprintln(a.stderr, inert(fmt.Sprintf(format, args...)))
}
