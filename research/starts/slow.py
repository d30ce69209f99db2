#!/usr/bin/env python3
"""Times writes beside a node that loses a share of its core, on a new cluster in $WORK/slow. See README.md beside this file.

  slow.py PROGRAM

The last of NODE_CORES is the slow node's alone. From the tenth second on, a real-time loop leaves it LEFT percent of what it was using.
"""
import json, os, shutil, subprocess as sp, sys, time

E = os.environ.get
program, C, cores = os.path.realpath(sys.argv[1]), E('WORK') + '/slow', E('NODE_CORES').split()
aside = ['taskset', '-c', E('LOAD_CORES')]
bench = aside + [program, 'bench', '--config', C + '/client.json', '--json', '--verify', '0.01', '--seed', str(os.getpid()), '--records', E('RECORDS', '300000')]
live = [sp.Popen(aside + [program, 'dev', '--dir', C, '--port', E('PORT', '7400'), '--nodes', str(len(cores)), '--shards', E('SHARDS', '64'), '--max-shards', E('SHARDS', '64'),
                          '--no-merges', '--slots', '512', '--page-records', '32', '--cores', '1', '--memory', '1GiB'], stdout=sp.PIPE)]


def ticks(p):
    return sum(map(int, open(f"/proc/{p['pid']}/stat").read().rsplit(')', 1)[1].split()[11:13]))


try:
    live[0].stdout.readline()
    nodes = [p for p in json.load(open(C + '/processes.json')) if p['role'] == 'node']
    for p, own in zip(nodes, cores):
        sp.run(['taskset', '-apc', own, str(p['pid'])], check=True, stdout=sp.DEVNULL)
    sp.run(bench + ['--duration', '0'], check=True, stdout=sp.DEVNULL)
    begin = int(time.time()) + 4
    live.append(load := sp.Popen(bench + ['--round', '1', '--rate', E('RATE'), '--start-at', str(begin), '--duration', '36s', '--interval', '2s'], stdout=sp.PIPE))
    time.sleep(begin + 5 - time.time())
    before = ticks(nodes[-1])
    time.sleep(5)
    used = (ticks(nodes[-1]) - before) / 500
    taken = 1 - used * float(E('LEFT')) / 100
    print(f'the node took {used:.0%} of its core')
    spin = f'import time\nwhile 1:\n t = time.monotonic() + {taken} * 0.004\n while time.monotonic() < t: pass\n time.sleep(0.004 - {taken} * 0.004)'
    live.append(sp.Popen(['taskset', '-c', cores[-1], 'chrt', '-f', '1', 'python3', '-c', spin]))
    *rows, whole = [json.loads(line) for line in load.communicate()[0].splitlines()]
    print('slowest, s', *['%.1f' % (r['ack_max_ms'] / 1000) for r in rows])
    print('late, %   ', *['%3.0f' % r['late_acks_percent'] for r in rows])
    print({k: whole[k] for k in ('ack_max_ms', 'late_acks_percent', 'late_reads_percent', 'refused', 'wrong_answers')})
finally:
    [p.terminate() for p in live], [p.wait() for p in live]
    E('KEEP') and shutil.copytree(C + '/logs', E('KEEP'), dirs_exist_ok=True)
    shutil.rmtree(C, ignore_errors=True)
