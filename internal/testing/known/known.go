// Package known marks the tests that show a bug which is not fixed yet. Such a test still runs,
// and fails once its bug is gone, so that the mark goes too.
//
// Each bug has a name, a row in docs/known-issues.md, and a file in journal/bugs whose
// state is open. The package's own tests keep those in step.
//
// With the fix, make the test a plain one, delete the bug's row, set the state in its file, and run
// scripts/journal-index.sh.
package known

import "testing"

// Bug takes what a test saw of the named bug, which is nil if the system behaved.
func Bug(t testing.TB, name string, shown error) {
	t.Helper()
	if shown == nil {
		t.Errorf("the known bug %s did not show; if it is fixed, make this a plain test, and update docs/known-issues.md and journal/bugs/%[1]s.md", name)
	} else {
		t.Logf("the known bug %s showed, as expected: %v", name, shown)
	}
}
