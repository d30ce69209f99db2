#!/bin/bash
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../lib:$here/../../damage/lib exec python3 -B "$here/find.py"
