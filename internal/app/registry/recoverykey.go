package registry

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// A recovery key's file has the private key in PEM, and then a line for each hand-over that it has signed.
// A second line marks one as unused until machines' folders are written for it.
const (
	signedLine, unusedLine = "signed %s %d\n", "unused %x %d\n"
	// PublicSuffix ends the name of the file beside it, which has publicPrefix and the public key in hex.
	PublicSuffix = ".pub"
	publicPrefix = "shardroot-recovery-key "
)

// A RecoveryKey is one of the keys that can hand a registry over to a new root log.
type RecoveryKey struct {
	path    string
	private ed25519.PrivateKey
}

// NewRecoveryKey writes a key's two files, and returns the public key. It replaces no key.
func NewRecoveryKey(path string) (ed25519.PublicKey, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s exists, and may be a key that is in use", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	public, err := NewSigningKey(path)
	if err != nil {
		return nil, err
	}
	return public, userfile.Write(path+PublicSuffix, fmt.Appendf(nil, "%s%x\n", publicPrefix, public), 0o644)
}

// ReadPublicRecoveryKey reads the file that ends with PublicSuffix.
func ReadPublicRecoveryKey(path string) (ed25519.PublicKey, error) {
	text, err := userfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	digits, ok := strings.CutPrefix(strings.TrimSpace(string(text)), publicPrefix)
	if key, err := hex.DecodeString(digits); ok && err == nil && len(key) == ed25519.PublicKeySize {
		return key, nil
	}
	return nil, fmt.Errorf("%s is not the public half of a recovery key, whose name ends with %s", path, PublicSuffix)
}

// ReadRecoveryKey reads the private one. It takes no pipe, which would neither show nor keep what the key has signed.
func ReadRecoveryKey(path string) (*RecoveryKey, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	target, err := filepath.EvalSymlinks(path)
	if info, failure := os.Stat(target); err != nil || failure != nil || !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not an ordinary file, and a recovery key must note in its file what it signs", path)
	}
	private, err := ReadSigningKey(target)
	return &RecoveryKey{target, private}, err
}

// lastSigned returns the highest root log to which k has handed a registry over, and the highest that may have run. Either may be zero.
func (k *RecoveryKey) lastSigned(registry [32]byte) (last, used uint64, text string, _ error) {
	data, err := userfile.ReadText(k.path)
	text = strings.TrimSpace(string(data)) + "\n"
	for line := range strings.Lines(text) {
		var id string
		var log uint64
		if line = strings.TrimSpace(line); !strings.HasPrefix(line, "signed ") {
			continue
		} else if _, err := fmt.Sscanf(line+"\n", signedLine, &id, &log); err != nil {
			return 0, 0, "", fmt.Errorf("%s has a damaged line, %.100q: %w", k.path, line, err)
		} else if id != hex.EncodeToString(registry[:]) {
			continue
		}
		if last = max(last, log); !strings.Contains(text, fmt.Sprintf(unusedLine, registry, log)) {
			used = max(used, log)
		}
	}
	return last, used, text, err
}

// noteSigning durably records that k is about to sign for a root log. It refuses one that is no later than the last.
func (k *RecoveryKey) noteSigning(registry [32]byte, log uint64) error {
	return k.note(registry, func(last uint64, text string) (string, error) {
		if last >= log {
			return "", fmt.Errorf("%s has signed for root log %d meanwhile", k.path, last)
		}
		return text + fmt.Sprintf(signedLine, hex.EncodeToString(registry[:]), log) + fmt.Sprintf(unusedLine, registry, log), nil
	})
}

// noteUse durably records that machines' folders are about to be written for a root log.
func (k *RecoveryKey) noteUse(registry [32]byte, log uint64) error {
	return k.note(registry, func(_ uint64, text string) (string, error) {
		return strings.ReplaceAll(text, fmt.Sprintf(unusedLine, registry, log), ""), nil
	})
}

func (k *RecoveryKey) note(registry [32]byte, edit func(last uint64, text string) (string, error)) error {
	last, _, text, err := k.lastSigned(registry)
	if err == nil {
		text, err = edit(last, text)
	}
	if err == nil {
		err = userfile.Replace(k.path, []byte(text), 0o600)
	}
	if err != nil {
		return fmt.Errorf("a recovery key must note in its file what it signs: %w", err)
	}
	return nil
}
