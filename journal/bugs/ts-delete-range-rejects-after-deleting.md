# `deleteRange` rejected as if it had sent nothing, after deleting records
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** A front failed a later listing. The call rejected with that error and no counts, though 400 records were gone.

**Cause.** Errors of listings and writes passed through unchanged.

**Fix.** Once deletes have begun, it rejects with an error that has the counts.

**Test.** "a range's delete that cannot list the rest tells what it has done" in js/test.

**Cost.** None is known.
