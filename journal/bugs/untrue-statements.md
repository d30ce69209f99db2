# Eight small statements of the manual were untrue, and the documents disagreed with each other
State: fixed
Kind: broken promise
Found by: an independent tester of the manual, and reading the documents

**How it showed, and the fixes.**

| The manual said | What happened | Now |
|---|---|---|
| `--hex` reads keys as hex | `import` ignored it | [Every flag is heeded or refused](flags-taken-and-ignored.md) |
| `bench --duration 0` only preloads | A trace ran whole | It stops there |
| A wrong answer makes `bench` exit with 1 | So did a trace whose preload had a key twice | Only a key's last line is preloaded |
| `verify-export` prints the same fields for a part | Four were missing | The manual lists each form |
| `--epoch E` reads that epoch | `010` was octal | Numbers are decimal |
| The Node.js example runs | It lacked an import | It has it |
| `/readyz` stays 200 while shards refuse writes | It turned 503 without sealers | [It stays 200](readyz-fails-without-sealers.md) |
| A config's witnesses are required | `dev` overwrote them | It keeps them |

The documents also differed on what `refused` covers, whose reads never go back, what `MemoryShort` means, and when a short disk refuses puts. Each now says what the code does.
The README had dropped parts of three promises, and has them again.

**Test.** `TestGuardsThatWereAskedForHold`, `TestFlagsThatWouldBeIgnoredAreRefused` and `TestATracePreloadsOnlyAKeysLastLine`. The tester's script finds none of the eight left. Changes of wording have no test.

**Cost.** None.
