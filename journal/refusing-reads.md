# Refusing reads at once

A client whose callers outrun full nodes fails the reads that would be late. Any other waits.
