# A put that the server was still taking counted as silence
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAPutWhoseProgressIsHiddenGetsMoreTime`

**How it showed.** A server took each put at 100 kB a second. An export's parts of 1.9 MB failed on every try, though the server stored them.

**Cause.** The deadline ran from the last write to the socket, and the kernel takes megabytes at once.

**Fix.** If a large put stalls while the server answers a listing, [later puts get twice as long](../failed-requests.md).

**Cost.** The first such put is sent in vain once or twice.
