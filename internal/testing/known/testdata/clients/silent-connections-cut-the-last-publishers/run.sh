#!/usr/bin/env bash
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../lib exec python3 -B "$here/find.py"
