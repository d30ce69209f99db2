# Bringing CI under twelve minutes

CI took 1,162 s on 32 cores. Timed apart, the main module's tests took 246 s, the TypeScript tests 372 s, and the scripts of known bugs 289 s
with 16 at once. They ran one after another, and each mostly waits for epochs to pass.

| Option | Result |
|---|---|
| Run the Go tests, the other modules and TypeScript side by side | Chosen: 518 to 620 s in four runs, on a machine that had other work |
| Start the scripts of known bugs beside them too | Not tried. They must show their bugs, which needs a fairly quiet machine, so they follow the main module |
| Run several TypeScript files at once | Not needed, since that suite is not the longest chain |

No check was dropped or eased. Below 16 cores the suites still take turns. `go.mod` ignores `js/`, so that `./...` does not walk a folder
that npm is rewriting.

A rename had left a case of `scripts/sabotage.sh` pointing at code that no longer existed, which only its long run would have shown. So CI now runs
`sabotage.sh --stale`, which takes seconds. That does not show that a case is still caught.
