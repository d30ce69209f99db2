# Requests that were half understood

A check of v0.1.0 found that `PUT` with `If-None-Match: *` overwrote a record, that `Content-Range` replaced a value with
its fragment, and that TypeScript's `range({reverse: true})` ascended. These are one fault: a part of a request was ignored, and
the reply said success. So we looked for every place where that could happen, and found more of it than was reported.

| Ignored | Now |
|---|---|
| `If-Match`, `If-None-Match` | Conditions on writes; 304 and 412 on reads of a key |
| Other `If-` headers, ranges, content encodings, digests, method overrides, `Idempotency-Key` | Refused on anything but `GET` |
| A known parameter on the wrong path, such as `if_absent=1` on a batch, or `prefix` on a `DELETE` | Each path lists what it takes |
| A parameter given twice, such as `if_absent=1&if_absent=0` | Refused |
| An unknown or mistyped option in TypeScript, and an unknown field in `client.json` | Refused. A misspelt `witnesses` had turned witnesses off |

Headers cannot have a list of those allowed, as parameters do: proxies add their own. They have a list of those refused.

## The ETag

It is the SHA-256 of the value, which `if_value_hash` already took. So it needed no new condition in the store, every node gives
the same one, and a writer can work it out from a proven value. An epoch of the last write would also tell A, B, A from A, but
records do not have one under the root.

Strictly, the reply to a `GET` is not the value: it also has an epoch and a proof, which change under one ETag. That is safe for
caches, since such a reply is either never stored, stored for a second, or names its epoch.

`If-Match: *` and lists of tags are refused. Reading the value and then writing on its hash would fail now and then for no
reason, and a condition of its own would change the format of batches for a rare use.

## URLs that name the registry

An `immutable` URL gave two values, before and after a restore onto the same addresses.

| Option | Against it |
|---|---|
| Name the root in the URL | A reader must fetch the root first, and consistency proofs have two |
| A short lifetime for every reply | Still wrong for that long, and old epochs lose their cache |
| Redirect to a URL with the registry in it | A round trip more for every read of a named epoch |
| A `registry` parameter, without which nothing is cached | Old URLs are no longer cached |

We took the last. It holds the key's fingerprint, which people already compare, and a node of another registry refuses it.

## Paging

`prefix` used to exclude `start`. A caller who went on from `next` had to drop the prefix and work out its end, and the manual did
not say so. An opaque cursor would have fixed that too, but `next` is part of what is proven. Now all three bounds apply together.
