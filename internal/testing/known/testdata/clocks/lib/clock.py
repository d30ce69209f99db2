"""Gives one process a wrong time of day, as libfaketime does for programs in C. The machine's clock is left alone."""

import ctypes
import os
import platform
import struct
import subprocess

LIBC = ctypes.CDLL(None)
LIBC.getauxval.restype = ctypes.c_ulong
TRACEME, DETACH, SYSINFO_EHDR, SET_TIMERSLACK = 0, 17, 33, 29


def prepare():
    # With this slack already set, a server does not execute itself again, which would undo the patch.
    LIBC.prctl(SET_TIMERSLACK, 1_000_000, 0, 0, 0)
    LIBC.ptrace(TRACEME, 0, None, None)


def start(seconds, command, **more):
    """Is subprocess.Popen, with a clock that is so many seconds ahead. Go reads the time through the vDSO,
    so this redirects clock_gettime in the child's own copy of that, before its first instruction."""
    assert platform.machine() == "x86_64"
    entry = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - LIBC.getauxval(SYSINFO_EHDR)
    child = subprocess.Popen(command, preexec_fn=prepare, **more)
    assert os.WIFSTOPPED(os.waitpid(child.pid, os.WUNTRACED)[1])
    with open(f"/proc/{child.pid}/maps") as maps:
        base, end = next([int(n, 16) for n in line.split()[0].split("-")] for line in maps if "[vdso]" in line)
    stub = end - 64
    with open(f"/proc/{child.pid}/mem", "r+b", buffering=0) as memory:
        # mov eax, 228; syscall; test edi, edi; jnz ret; add qword [rsi], seconds; ret
        os.pwrite(memory.fileno(), bytes.fromhex("b8e40000000f0585ff7507488106") + struct.pack("<i", seconds) + b"\xc3", stub)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub - (base + entry + 5)), base + entry)
    LIBC.ptrace(DETACH, child.pid, None, None)
    child.offset_at = stub + 14
    return child


def step(child, seconds):
    """Sets the clock of a child of `start` to be so many seconds ahead, as `date -s` or NTP would."""
    with open(f"/proc/{child.pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), struct.pack("<i", seconds), child.offset_at)
