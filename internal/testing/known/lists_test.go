package known_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/testing/e2e"
)

const root = "../../.."

var (
	header   = regexp.MustCompile(`\A# .+\nState: (fixed|open|limit|not reproduced)\nKind: .+\nFound by: .+\n`)
	mark     = regexp.MustCompile(`(?:known\.Bug\(t, "|todo: "known bug )([a-z0-9-]+)"`)
	testLine = regexp.MustCompile(`(?m)^Test: .*`)
	testName = regexp.MustCompile("`((?:Test|Fuzz)\\w+)`")
	testFunc = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	journals = regexp.MustCompile(`\(\.\./journal/bugs/([a-z0-9-]+)\.md\)`)
)

func read(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	e2e.Check(t, err)
	return string(data)
}

func captured(pattern *regexp.Regexp, text string) (names []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func TestEachOpenBugHasATestARowAndAJournalFile(t *testing.T) {
	var tested, open, limits, tests []string
	e2e.Check(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		} else if err == nil && (strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".test.js")) {
			text := read(t, path)
			tested, tests = append(tested, captured(mark, text)...), append(tests, captured(testFunc, text)...)
		}
		return err
	}))
	files, err := filepath.Glob(filepath.Join(root, "journal", "bugs", "*.md"))
	e2e.Check(t, err)
	index := read(t, filepath.Join(root, "journal", "README.md"))
	for _, path := range files {
		state := captured(header, read(t, path))
		if len(state) == 0 {
			t.Errorf("%s does not start with a title, State, Kind and Found by", path)
		} else if state[0] == "open" {
			open = append(open, strings.TrimSuffix(filepath.Base(path), ".md"))
		} else if state[0] == "limit" {
			limits = append(limits, strings.TrimSuffix(filepath.Base(path), ".md"))
		}
		for _, name := range captured(testName, testLine.FindString(read(t, path))) {
			if !slices.Contains(tests, name) {
				t.Errorf("%s names %s as its test, and there is none of that name", path, name)
			}
		}
		if !strings.Contains(index, "(bugs/"+filepath.Base(path)+")") {
			t.Errorf("the journal's index lacks %s; run scripts/journal-index.sh", path)
		}
	}
	rows, ofLimits, _ := strings.Cut(read(t, filepath.Join(root, "docs", "known-issues.md")), "\n## Limits")
	listed := captured(journals, rows)
	for _, name := range captured(journals, ofLimits) {
		if !slices.Contains(limits, name) {
			t.Errorf("docs/known-issues.md calls %s a limit, and its file does not", name)
		}
	}

	lists := map[string][]string{"a marked test": tested, "an open file in journal/bugs": open, "a link in docs/known-issues.md": listed}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(tested, open, listed)))) {
		for what, list := range lists {
			if !slices.Contains(list, name) {
				t.Errorf("the known bug %s lacks %s", name, what)
			}
		}
	}
}
