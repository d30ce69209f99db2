#!/usr/bin/env python3
"""Logs, ten times a second, where the kernel keeps the threads of the processes that have logs in the folders named. It needs root.

    research/late-reads/blocked.py FOLDER... &
"""
import glob
import os
import sys
import time


def read(path: str) -> str:
    try:
        with open(path) as f:
            return f.read()
    except OSError:
        return ""


def main(folders: list[str]) -> None:
    while True:
        for log in [path for folder in folders for path in glob.glob(folder + "/[0-9]*")]:
            pid = os.path.basename(log)
            for task in glob.glob(f"/proc/{pid}/task/*"):
                if ") D " in read(task + "/stat"):
                    frames = [line.split()[1].split("+")[0] for line in read(task + "/stack").splitlines()]
                    call = next((f.removeprefix("__x64_sys_") for f in frames if "_sys_" in f or "page_fault" in f), "?")
                    with open(os.path.dirname(log) + "/blocked", "a") as out:
                        print(pid, int(time.time() * 1e6), call + ":" + "".join(frames[:1]), file=out)
        time.sleep(0.1)


if __name__ == "__main__":
    main(sys.argv[1:])
