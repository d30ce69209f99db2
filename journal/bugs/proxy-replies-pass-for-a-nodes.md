# A maintenance page counted as a forged proof, and ended a watch
State: fixed
Kind: wrong answer
Found by: a tester (a model) of fronts

Clients took every reply of status 200 for a node's, and every error in JSON for a node's refusal. They now [go by the body](../fronts.md), undo gzip and deflate, and show where a redirect leads.

Test: the cases that name this file in `testdata/faults/cases.json`.

A second tester (a model) tried 26 kinds of reply, and found two more. The TypeScript client called a page false if it was larger than its path allows, which is 64 KiB for one path.
The Go client dropped the status of a 429 or 503 whose coding it could not undo, and so ignored its `Retry-After`.
The tests are "a page that is larger than any answer is no forgery" and `TestARefusalKeepsItsStatusWhateverItsCoding`.

A reply that copies the API's own members still passes for a node's, as an error in JSON does that has both `error` and `epoch`. No answer is believed for that.
