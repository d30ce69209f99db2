package cli

import "fmt"

// The exit codes, on which scripts depend.
const (
	exitDone = iota
	exitFailed
	exitUsage
	exitAbsent
	exitRefused
	exitBadProof
	exitUnknown
	exitSuperseded
)

// An exitError ends a command with a chosen code.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string {
	if e.err == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.err.Error()
}

func (e *exitError) Unwrap() error { return e.err }

// withCode makes the command exit with code. A nil err prints nothing, for
// when the command has already said what happened.
func withCode(code int, err error) error { return &exitError{code, err} }

// usageErrorf reports arguments or flags that make no sense.
func usageErrorf(format string, args ...any) error {
	return withCode(exitUsage, fmt.Errorf(format, args...))
}
