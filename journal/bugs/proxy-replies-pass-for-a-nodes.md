# A maintenance page counted as a forged proof, and ended a watch
State: fixed
Kind: wrong answer
Found by: an independent tester of fronts

Clients took every reply of status 200 for a node's, and every error in JSON for a node's refusal. They now [go by the body](../fronts.md), undo gzip and deflate, and show where a redirect leads.

Test: the cases that name this file in `testdata/faults/cases.json`.
