package cli

import (
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// openInput opens a file, or standard input for "-".
func (a *app) openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		if file, ok := a.stdin.(*os.File); ok {
			return file, nil
		}
		return io.NopCloser(a.stdin), nil
	}
	return os.Open(path)
}

// readLines reads a list of keys or names, without its line ends.
func (a *app) readLines(path string) (lines []string, _ error) {
	file, err := a.openInput(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	if data, err = userfile.List(data); err != nil {
		return nil, usageErrorf("%s: %w", path, err)
	}
	for line := range strings.Lines(string(data)) {
		if !utf8.ValidString(line) {
			return nil, usageErrorf("%s, line %d: it is not UTF-8; save the file as UTF-8, or give raw keys with --hex", path, len(lines)+1)
		}
		unmarked := strings.TrimLeft(line, userfile.ByteOrderMark)
		if unmarked != line && !a.hex {
			return nil, usageErrorf("%s, line %d: it starts with a byte-order mark, as a file does that was joined on; "+
				"delete the mark, or if it is part of a key, give the keys with --hex", path, len(lines)+1)
		}
		if unmarked != "" {
			lines = append(lines, strings.TrimSuffix(unmarked, "\n"))
		}
	}
	return lines, nil
}
