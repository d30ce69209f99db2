# A watch on a slow link never got past an epoch whose changes took over 10 s to fetch
State: fixed
Kind: hang
Found by: an independent tester of the Go client

Sixteen hedged requests shared the link, and one timeout dropped them all. See [slow links](get-many-fails-on-slow-link.md), which has the fix, the test and the cost. The tester's script and its control now pass.
