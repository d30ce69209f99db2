# A newcomer's trial of the manual

The manual should let someone who has not seen the project run a registry with an archive, publish with a transaction, audit a key's history, and
find the package for a change. Its authors cannot judge that. So a model that had seen none of the code tried it at commit ce6170ae, from the README,
ARCHITECTURE.md, docs/ and `--help`. This is one model's trial, not a person's, and it used `dev`, not real machines.

## Running it

All three tasks succeeded, and the program of [building a registry](../docs/building-a-registry.md) printed exactly what the page says. Four things failed on the way.
Each error named its cause, so none needed the code.

| Stumble | Cause | Fix |
|---|---|---|
| `keep-history pkg/` was refused | The README's example leaves `pkg/left-pad` in the default cluster, and the guide reopened that cluster | The guide makes its own cluster, and says why |
| `go run main.go` found no module | The guide did not say where to save the program, or where `client.json` is | It gives the four commands |
| The example of `txn` ended with `condition_failed` | It checks `owner/zlib`, which nothing had written | The example writes that key first |
| `history --since 1200` and `get --as-of 41000` got `future_epoch` | The epochs were made up, and the example never wrote its key | It writes two versions, and uses the epoch of the first |

The tests run the guide's Go blocks, which were right. All four stumbles were in text that no test runs, and that is still so.

## Finding the package

The answers were written down before any code was opened.

| Task | Answer from the docs | What the code says |
|---|---|---|
| Add a condition to writes | `format/wire` and `node/replica`, as a guess | **Half wrong.** `node/store` decides conditions. ARCHITECTURE.md did not have the word, and `node/replica` sounded like the owner of a write's fate |
| Change when a shard splits | `sealer/planner` | Right |
| Add a member to `status --json` | `sealer/admin` and `app/cli` | **Wrong.** `status` is no operator's command. It goes from `sealer` through `node/api` to `client`, in three types that are all called `Status`, and neither guessed package changes |

A table of packages answers a question that one package owns, and misleads for a value that passes through several. Longer rows would not show the path, so
ARCHITECTURE.md now has [a table of such paths](../ARCHITECTURE.md#where-to-change-things). It lists these very tasks, so another trial must choose others.
