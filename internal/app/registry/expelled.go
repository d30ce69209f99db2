package registry

import (
	"errors"
	"fmt"
	"os"

	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// expelledFile says, by being there, why a process no longer runs.
const expelledFile = "expelled"

// ErrExpelled is the end of a process that has no place in its registry any more.
var ErrExpelled = errors.New("was removed or replaced")

// MarkExpelled records that in the process's folder, and returns it as an error.
func (p *Process) MarkExpelled() error {
	why := p.expulsion()
	return errors.Join(why, userfile.Replace(p.Path(expelledFile), []byte(why.Error()+"\n"), 0o644))
}

// Expelled returns an error that wraps ErrExpelled if the process's folder is so marked.
func (p *Process) Expelled() (why error) {
	if _, err := os.Lstat(p.Path(expelledFile)); err == nil {
		why = p.expulsion()
	}
	return why
}

func (p *Process) expulsion() error {
	return fmt.Errorf("%v %w; delete its folder %s", p.Self.ID, ErrExpelled, p.Dir)
}
