# The next page of a listing showed versions as records
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** A descending listing of the keys after `keys/a`, in pages, ended with that key's versions.

**Cause.** A page could end so that the rest lay wholly among one key's versions. As a question of its own, that asks for them.

**Fix.** The Go and TypeScript verifiers call a listing complete once only hidden versions are left, so no `next` leads there. Python and C page through the Go one.

**Test.** `TestThePagesOfAListingAddUp`, and `versions.json` of the vectors.

**Cost.** None is known.
