# `invite` takes `127.4` or `127.0.0.04` for a new host
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's fixes

**How it showed.** Beside a machine at `127.0.0.4`, either spelling was invited into a failure domain of its own.

**Cause.** Go parses neither as an address, so `Machine.validate` took them for names. Browsers and the C library read them as addresses, and a leading zero as octal.

**Fix.** `init`, `invite` and `readdress` refuse a host that ends in a number and is no plain address, which is how browsers tell the two apart. Reading it as an address was rejected: `010` is 8 to a resolver, and 10 to whoever wrote it.
Two names of one machine still cannot be told from two machines.

**Test.** `TestAnAddressHasOneSpelling`.

**Cost.** A host that is named by digits alone needs its address or its full name. Running registries are not checked.
