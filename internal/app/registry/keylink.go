package registry

import (
	"errors"
	"io/fs"
	"os"
	"strings"
)

// DropDeadKeyLink removes a sealer's KeyDir if it is a link that leads nowhere, so that the key
// can be fetched again. Earlier releases linked it into a neighbour's folder, which goes when
// that sealer is replaced.
func (p *Process) DropDeadKeyLink() error {
	target, _ := os.Readlink(p.Path(KeyDir))
	if _, err := os.Stat(p.Path(KeyDir)); !strings.HasPrefix(target, "../sealer-") || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(p.Path(KeyDir))
}
