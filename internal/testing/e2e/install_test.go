package e2e

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// installed runs a script in an empty folder, which ends by running the program that it installed there.
func installed(t *testing.T, script string, tools ...string) (dir string) {
	t.Helper()
	checkout, err := filepath.Abs(filepath.Join("..", "..", ".."))
	Check(t, err)
	cmd := bash(t, "set -eu\n"+script+"\n$program --version\n$program demo", tools...)
	cmd.Dir, cmd.Env = t.TempDir(), append(cmd.Env, "checkout="+checkout)
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "version v0.1.0") || !strings.Contains(string(out), "Forgery:") {
		t.Fatalf("got %v and\n%s\nwant the version and the whole demo", err, out)
	}
	return cmd.Dir
}

// TestGoInstallFromGit has a local repository stand in for the host, and the
// module cache for the proxy of every other module. Nothing uses the network.
func TestGoInstallFromGit(t *testing.T) {
	t.Parallel()
	installed(t, `
		export GIT_CONFIG_GLOBAL=$PWD/gitconfig GIT_ALLOW_PROTOCOL=file
		git config --global user.name test
		git config --global user.email test@example.com
		git config --global "url.file://$PWD/host.insteadOf" https://github.com/shardroot/shardroot
		git init -q --bare host
		git --git-dir=host --work-tree="$checkout" add -A
		git --git-dir=host --work-tree="$checkout" commit -qm release
		git --git-dir=host tag v0.1.0

		export GOPROXY=file://$(go env GOMODCACHE)/cache/download GOPRIVATE=github.com/shardroot/shardroot GOSUMDB=off
		export GOMODCACHE=$PWD/modules GOBIN=$PWD/bin GOFLAGS='-modcacherw -trimpath' CGO_ENABLED=0
		go install github.com/shardroot/shardroot/cmd/shardroot@latest
		rm -rf host modules
		program=bin/shardroot`, "git")
}

func TestReleaseArchive(t *testing.T) {
	t.Parallel()
	dir := installed(t, `
		DIST=$PWD "$checkout/scripts/release.sh" v0.1.0 "$(go env GOOS)/$(go env GOARCH)"
		shasum -a 256 -c shardroot-v0.1.0.sha256
		tar -xzf shardroot-v0.1.0-*.tar.gz --strip-components 1
		program=./shardroot`, "tar", "shasum")
	pages, err := filepath.Glob(filepath.Join(dir, "docs", "*.md"))
	Check(t, err)
	for _, page := range append(pages, filepath.Join(dir, "README.md")) {
		checkLinks(t, page)
	}
}

var (
	localLink    = regexp.MustCompile(`\]\(([\w./-]*)(?:#([\w-]+))?\)`)
	codeSpan     = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchors = regexp.MustCompile(`[^\w -]`)
)

// checkLinks requires that the files and headings to which a page links are there.
func checkLinks(t *testing.T, page string) {
	for _, link := range localLink.FindAllStringSubmatch(codeSpan.ReplaceAllString(string(readFile(t, page)), ""), -1) {
		target, anchor := filepath.Join(filepath.Dir(page), cmp.Or(link[1], filepath.Base(page))), link[2]
		hasAnchor := func(h []string) bool {
			return strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
		}
		if _, err := os.Stat(target); err != nil ||
			anchor != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(string(readFile(t, target)), -1), hasAnchor) {
			t.Errorf("%s has the broken link %s", filepath.Base(page), link[0])
		}
	}
}
