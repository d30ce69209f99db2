package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/shardroot/shardroot/internal/app/registry"
)

func fileWith(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	Check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func textOf(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	Check(t, err)
	return string(data)
}

func TestFilesAreReadAsPeopleSaveThem(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh := shell{config: c.ConfigPath()}
	sh.text(t, 0, "put", "é", "v")
	for name, save := range map[string]func(string) string{
		"mark": func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
		"cr":   func(text string) string { return strings.ReplaceAll(text, "\n", "\r") },
		"wide": func(text string) string {
			text, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
			return text
		},
	} {
		t.Run(name, func(t *testing.T) {
			saved := func(path string) string { return fileWith(t, save(textOf(t, path))) }
			t.Run("keys", func(t *testing.T) {
				shell{config: saved(sh.config)}.last(t, 0, "get", "--keys-from", fileWith(t, save("a\né\n"))).want(t, "key", "é", "present", true)
			})
			t.Run("sample", func(t *testing.T) {
				// Only a sample that is cut into the right lines has the long one third.
				sample := fileWith(t, save("a\n"+strings.Repeat("b", 1024)+"\n"+strings.Repeat("c", 1025)+"\n"))
				Run(t, "", "init", "--dir", t.TempDir(), "--sample", sample, "a", "b", "c").want(t, 1, "line 3: a key has at most")
			})
			t.Run("PEM", func(t *testing.T) {
				own, answer := t.TempDir(), t.TempDir()
				sh.text(t, 0, "credential", "request", own)
				sh.text(t, 0, "issue", "publisher", name, "--all-keys", "--out", answer,
					"--request", saved(filepath.Join(own, "request.pem")), "--authority", saved(sh.file(registry.AuthorityFile)))
				Check(t, os.Rename(saved(filepath.Join(own, "key.pem")), filepath.Join(own, "key.pem")))
				sh.text(t, 0, "credential", "accept", own, saved(filepath.Join(answer, registry.ClientFile)))
				holder := shell{config: filepath.Join(own, registry.ClientFile)}
				holder.text(t, 0, "put", "k", "v")
				sh.text(t, 0, "revoke", "--file", saved(holder.file(registry.PublisherFile)), "--operator", saved(sh.file(registry.OperatorFile)))
				holder.text(t, exitRefused, "put", "k", "w")
			})
		})
	}
	c.Run(t, "", "get", "--keys-from", fileWith(t, "a\n\xe9\n")).want(t, exitUsage, "line 2: it is not UTF-8")
}

func TestAMarkWithinAListIsNotGuessedAt(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh := shell{config: c.ConfigPath()}
	sh.text(t, 0, "put", "\ufeffb", "v")
	joined := fileWith(t, "\ufeffa\n\ufeffb\n")
	c.Run(t, "", "get", "--keys-from", joined).want(t, exitUsage, "line 2: it starts with a byte-order mark")
	c.Run(t, "", "get", "--keys-from", fileWith(t, "\ufeff\ufeffb\n")).want(t, exitUsage, "line 1: it starts with a byte-order mark")
	Run(t, "", "init", "--dir", t.TempDir(), "--sample", joined, "a", "b", "c").want(t, exitUsage, "line 2: it starts with a byte-order mark")
	sh.last(t, 0, "get", "--hex", "--keys-from", fileWith(t, "\ufeff61\n\ufeffefbbbf62\n\ufeff")).want(t, "key", "\ufeffb", "present", true)
}

func TestRevokeEndsEveryCertificateOfABundleOrNone(t *testing.T) {
	t.Parallel()
	c := Start(t)
	a, b := c.issue(t, "publisher", "a", "--all-keys"), c.issue(t, "publisher", "b", "--all-keys")
	first, second := textOf(t, a.file(registry.PublisherFile))+textOf(t, a.file(registry.CAFile)), textOf(t, b.file(registry.PublisherFile))
	c.Run(t, "", "revoke", "--file", fileWith(t, first+second[:200])).want(t, 1, "only 2 of 3 certificates")
	c.Run(t, "", "revoke", "--file", fileWith(t, strings.TrimSpace(first)+second)).want(t, 1, "of 3 certificates")
	a.text(t, 0, "put", "k", "v")
	c.Run(t, "", "revoke", "--file", fileWith(t, first+"\ufeff"+second)).want(t, 0, "publisher b")
	a.text(t, exitRefused, "put", "k", "w")
	b.text(t, exitRefused, "put", "k", "w")
}

func TestOtherFilesInIssuedDoNotStopARevocation(t *testing.T) {
	t.Parallel()
	c := Start(t)
	a, b := c.issue(t, "publisher", "a", "--all-keys"), c.issue(t, "publisher", "b", "--all-keys")
	issued, record := shell{config: c.ConfigPath()}.file(registry.IssuedDir), fmt.Sprintf("%064d.pem", 0)
	Check(t, os.Mkdir(filepath.Join(issued, "old.pem"), 0o700))
	for _, name := range []string{"._" + record, "notes.pem"} {
		Check(t, os.WriteFile(filepath.Join(issued, name), []byte("\x00\x05\x16\x07Mac OS X"), 0o600))
	}
	c.Run(t, "", "credential", "list").want(t, 0, "founder")
	c.Run(t, "", "revoke", "--file", a.file(registry.PublisherFile)).want(t, 0, "revoked")

	// A damaged record is named, and stops only what it may bear on.
	Check(t, os.WriteFile(filepath.Join(issued, record), []byte("-----BEGIN"), 0o600))
	c.Run(t, "", "credential", "list").want(t, 1, record)
	c.Run(t, "", "revoke", "--file", b.file(registry.PublisherFile)).want(t, 1, record)
	c.Run(t, "", "revoke", "publisher", "b").want(t, 0, "revoked")
}

func TestIssueRefusesWhatIsRevokedAndStillWorksOffline(t *testing.T) {
	t.Parallel()
	c, own, out := Start(t), t.TempDir(), filepath.Join(t.TempDir(), "out")
	c.Run(t, "", "credential", "request", own).want(t, 0, "send")
	request := filepath.Join(own, "request.pem")
	c.Run(t, "", "issue", "publisher", "a", "--all-keys", "--out", out, "--request", fileWith(t, strings.Repeat(textOf(t, request), 2))).want(t, 1, "2 requests")
	a := c.issue(t, "publisher", "a", "--all-keys", "--request", request)
	c.Run(t, "", "revoke", "--file", a.file(registry.PublisherFile)).want(t, 0, "revoked")
	c.Run(t, "", "issue", "publisher", "b", "--all-keys", "--out", out, "--request", request).want(t, exitRefused, "key was revoked")
	c.issue(t, "publisher", "a", "--all-keys")
	c.Run(t, "", "revoke", "publisher", "a").want(t, 0, "revoked")
	c.Run(t, "", "issue", "publisher", "a", "--all-keys", "--out", out).want(t, exitRefused, "choose another name")
	c.Close()
	c.Run(t, "", "issue", "publisher", "b", "--all-keys", "--out", out).want(t, 0, "issued")
}
