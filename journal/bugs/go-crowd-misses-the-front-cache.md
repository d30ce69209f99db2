# Go clients that had last read in different epochs shared nothing in a front's cache
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

Each put its own epochs in the URL. It now first asks without them, as the TypeScript client does, and again with them only if that answer is too old.

Test: `TestReadersBehindAFrontFirstAskAlike`. The tester's script and its control now pass. Cost: behind a front each reply has a signed root, and a new epoch takes a further request, which caches keep.
