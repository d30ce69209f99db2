#!/usr/bin/env bash
. "$(dirname "$0")/../lib/node.sh"
show js
