# Flags and config fields were accepted and then ignored
State: fixed
Kind: security
Found by: reading every command, and an independent tester of the manual

| Given | Was | Is |
|---|---|---|
| An empty value, as from an unset variable: `--key`, `--request`, `--config`, `--save`, `--state` | As if left out | Wrong usage |
| Two values: `revoke --file a --file b`, `--if-value-hash`, `--prefix` | The first was dropped | Wrong usage, except where scripts override their own defaults |
| `--witness` to a command that checks no root | Ignored | Wrong usage. Commands are listed as taking it, so a new one refuses it |
| `bench --witness` | Ignored | Required |
| `--witness-relay` without a key, offline | No witness was required | An error, as online |
| `--witnesses-needed 0` over a config's 1 | 1 | All |
| `issue --rate 0` | No limit | Wrong usage |
| `import --hex`, `bench --hex` | Ignored | Keys and prefix are hex |
| `bench --trace --duration` | The whole trace ran | It ends then |
| Flags that a load of `bench` does not read, and `--share` of one part | Ignored | Wrong usage |
| `--epoch 010` | Epoch 8 | Epoch 10 |
| `credential revoke` | Help, and exit code 0 | Wrong usage |
| A config's field twice, in any case | The last won | Refused |

The general rules are in `app/cli/flags.go`, and wrap every flag. `--config`, `--json` and `--hex` stay allowed on commands that have no config, output or key,
since wrappers pass them to all and nothing that they ask is left undone.

**Tests.** `TestFlagsThatWouldBeIgnoredAreRefused`, `TestNoFieldOfAConfigIsOverriddenUnseen`, `TestGuardsThatWereAskedForHold`.

**Cost.** Scripts that pass such flags must drop them. CHANGELOG.md lists them.
