# An import that was run again was overwritten by the first run's earlier line
State: fixed
Kind: lost data
Found by: a tester of the clients (a model), on real processes behind a TCP relay
Test: `TestAnImportOutlastsTheWritesOfOneThatWasKilled`, `TestASecondLineWaitsOnlyAfterAnImportThatLeftWritesUnderWay`

**How it showed.** The input had two lines for one key. The relay's link was down for 3.6 s, and the stuck import was killed. The second run sealed both lines and exited with 0. Then the relay's kernel sent the first run's write again, and the key had the earlier line's value for good.

**Cause.** A signed write is valid until its deadline, and the second run has other ids. A watch's copy waits that out, and a plain import did not.

| Option | Against |
|---|---|
| Send only each key's last line | It takes two passes and memory for every key, and a pipe has one pass |
| Hold each key's second line for the first 50 s of every import | Any small file with a repeated key would take a minute |
| Wait before the start, after any import that was killed | The ordinary rerun, which has no key twice, would wait for nothing |
| **Hold second lines, and only after such an import** | It needs a trace in the home folder |

**Fix.** An import leaves a locked folder under `~/.shardroot/imports`, and removes it unless an outcome is unknown. One that finds such a folder unlocked, or can leave none, holds the first repeated key until all earlier writes have run out.

**What is left.** A rerun on another machine, or in a fresh container, cannot know of the first. That is [still open](rerun-elsewhere-can-be-overwritten.md).
