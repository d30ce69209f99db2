# Overload with reads

## The problem

Past its peak, a registry sealed a fifth of what 3a833e14 did, and stayed down after the load had dropped. `scripts/overload.sh` shows it in about a minute.
