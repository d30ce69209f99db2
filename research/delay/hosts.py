#!/usr/bin/env python3
"""Times writes on twelve nodes of which some lose time to their hosts. See README.md beside this file.

  hosts.py PROGRAM

The first call preloads $WORK/saved. Each run starts from a copy of that, and writes new keys.
"""
import json, os, random, re, shutil, signal, subprocess as sp, sys, threading, time, urllib.request

E = os.environ.get
program, work = os.path.realpath(sys.argv[1]), E('WORK')
C, saved, shards, seconds = work + '/c', work + '/saved', E('SHARDS', '192'), int(E('SECONDS_', '48'))
*servers, aside = map(str, sorted(os.sched_getaffinity(0)))
on_servers, on_load = ['taskset', '-c', E('SERVER_CORES', ','.join(servers))], ['taskset', '-c', E('LOAD_CORES', aside)]
bench = [program, 'bench', '--config', C + '/client.json', '--json', '--verify', '0.01', '--sorted']
live, over, pause = [], threading.Event(), float(E('PAUSE', '0.2'))


def start():
    live.append(sp.Popen(on_servers + [program, 'dev', '--dir', C, '--port', E('PORT', '7400'), '--nodes', E('NODES', '12'), '--shards', shards, '--max-shards', shards,
                                       '--shard-numbers', shards, '--no-merges', '--slots', '512', '--page-records', '128', '--cores', '1', '--memory', E('MEMORY', '240MiB')], stdout=sp.PIPE))
    assert live[-1].stdout.readline().startswith(b'ready')


def stop():
    while live:
        live[-1].terminate(), live.pop().wait()


def cpu(p):
    return time.clock_gettime(~p['pid'] << 3 | 2)


def govern(shares):
    """Stops each node whenever it has used more than its share of a core."""
    credit, used, stopped, then = [0] * len(shares), [cpu(p) for p, _ in shares], [False] * len(shares), time.monotonic()
    while not over.wait(0.002):
        now = time.monotonic()
        for i, (p, share) in enumerate(shares):
            total = cpu(p)
            credit[i], used[i] = min(credit[i] + share * (now - then), 0.002) - (total - used[i]), total
            if stopped[i] != (credit[i] < 0):
                stopped[i] = not stopped[i]
                os.kill(p['pid'], signal.SIGSTOP if stopped[i] else signal.SIGCONT)
        then = now
    for p, _ in shares:
        os.kill(p['pid'], signal.SIGCONT)


def stall(p, share):
    """Stops a node for a share of the time, in pauses of random lengths."""
    draw = random.Random(share).expovariate
    while not over.wait(draw(share / (1 - share) / pause)):
        os.kill(p['pid'], signal.SIGSTOP), time.sleep(min(draw(1 / pause), 4 * pause)), os.kill(p['pid'], signal.SIGCONT)


def metric(p, name):
    try:
        return sum(float(x) for x in re.findall(r'^shardroot_' + name + r'(?:\{.*\})? (\S+)', urllib.request.urlopen(p['url'] + '/metrics', timeout=2).read().decode(), re.M))
    except OSError:
        return -1


try:
    shutil.rmtree(C, ignore_errors=True)
    if not os.path.exists(saved):
        start()
        sp.run(bench + ['--seed', '1', '--records', E('RECORDS', '4000000'), '--value-bytes', '8', '--duration', '0'], check=True, stdout=sp.DEVNULL)
        time.sleep(5), stop(), os.rename(C, saved)
    sp.run(['cp', '-a', saved, C], check=True)
    start()
    all = json.load(open(C + '/processes.json'))
    nodes = [p for p in all if p['role'] == 'node']
    run = on_load + bench + ['--seed', str(os.getpid()), '--records', '50000']
    sp.run(run + ['--preload-rate', E('RATE', '9000'), '--duration', '0'], check=True, stdout=sp.DEVNULL)
    begin = int(time.time()) + 5
    live.append(load := sp.Popen(run + ['--round', '1', '--rate', E('RATE', '9000'), '--start-at', str(begin), '--duration', f'{seconds}s', '--interval', '2s'], stdout=sp.PIPE))
    time.sleep(begin + 6 - time.time())
    before = [cpu(p) for p in nodes]
    time.sleep(6)
    used = [(cpu(p) - b) / 6 for p, b in zip(nodes, before)]
    usual = sorted(used)[len(used) // 2]
    print(f'the nodes took {sum(used):.2f} cores, and the median one {usual:.2f}')
    left = [float(x) / 100 for x in E('LEFT', '').split()]
    governor = threading.Thread(target=govern, args=([(p, usual * x) for p, x in zip(nodes[1::4], left)],))
    governor.start()
    for p, x in zip(nodes[1::4], E('STOLEN', '').split()):
        threading.Thread(target=stall, args=(p, float(x) / 100)).start()
    off = [nodes[int(i) - 1] for i in E('OFF', '').split()]
    for tick in range(12, seconds, int(E('STEP', '4'))):
        time.sleep(max(0, begin + tick - time.time()))
        for p in off:
            if tick == 28:
                os.kill(p['pid'], signal.SIGKILL)
            elif tick == 28 + int(E('OFF_SECONDS', '60')):
                live.append(sp.Popen(on_servers + p['command'], stderr=open(f"{C}/logs/{p['name']}.again", 'w')))
        if E('WATCH'):
            print(tick, *[' '.join('%3d' % (metric(p, name.split('*')[0]) * float((name + '*1').split('*')[1])) for p in nodes) + ' |' for name in E('WATCH').split()], flush=True)
    time.sleep(max(0, begin + seconds - time.time()))
    leads = [int(metric(p, 'primaries')) for p in nodes]
    *rows, whole = [json.loads(line) for line in load.communicate()[0].splitlines()]
    over.set(), governor.join()
    print('slowest, s', *['%3.1f' % min(9.9, r['ack_max_ms'] / 1000) for r in rows[4:]])
    print('late, %   ', *['%3.0f' % r['late_acks_percent'] for r in rows[4:]])
    print({k: round(whole[k], 2) for k in ('ack_max_ms', 'late_acks_percent', 'late_reads_percent', 'refused', 'wrong_answers', 'sealed_per_cpu_s')}, 'leads', leads)
finally:
    over.set(), time.sleep(4 * pause), stop()
    E('KEEP') and shutil.copytree(C + '/logs', E('KEEP'), dirs_exist_ok=True)
    shutil.rmtree(C, ignore_errors=True)
