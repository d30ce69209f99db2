#!/usr/bin/env python3
"""Times a power cut, or one node's absence, beside a load with reads and a hot shard. See README.md beside this file.

  cut.py PROGRAM [cut|away|lost]

It uses the cluster that `faults.py make` left in $WORK/c, and prints one row for each STEP seconds after the return.
"""
import collections, itertools, json, os, re, signal, subprocess as sp, sys, time, urllib.request

E = os.environ.get
WORK, TAG = E('WORK'), E('TAG', 'run')
C, OUT = WORK + '/c', WORK + '/' + TAG
NODE_CORES, LOAD_CORES = E('NODE_CORES').split(','), E('LOAD_CORES')
program, case = os.path.realpath(sys.argv[1]), (sys.argv + ['cut'])[2]
BEFORE, AFTER, STEP = int(E('BEFORE', 40)), int(E('AFTER', 100)), int(E('STEP', 10))
OFF = int(E('OFF', {'cut': 10, 'away': 60, 'lost': 0}[case]))
procs, live, others = json.load(open(C + '/kept.json')), {}, []
nodes = [p for p in procs if p['role'] == 'node']
bench = ['taskset', '-c', LOAD_CORES, E('BENCH', program), 'bench', '--config', C + '/client.json', '--json', '--verify', '0.02', '--interval', '2s']
loads = {'load': ['--seed', '1', '--records', str(365833 * int(E('SHARDS'))), '--sorted', '--value-bytes', E('VALUE_BYTES', '200'), '--rate', E('RATE')]}
if E('HOT_RATE'):
    loads['hot'] = ['--seed', '2', '--records', E('HOT_RECORDS'), '--load', 'hot-shard', '--rate', E('HOT_RATE'), '--write-rate', E('HOT_WRITES')]


def start(p):
    c = [program] + p['command'][1:] + ['--log-level', 'debug']
    c[c.index('--cores') + 1], c[c.index('--memory') + 1] = '1', E('MEMORY')
    cores = NODE_CORES[nodes.index(p)] if p in nodes else LOAD_CORES
    live[p['name']] = sp.Popen(['taskset', '-c', cores] + c, stdout=open(f"{OUT}/{p['name']}.log", 'a'), stderr=sp.STDOUT)


def metrics(p):
    try:
        text = urllib.request.urlopen(p['url'] + '/metrics', timeout=2).read().decode()
    except OSError:
        return {}
    return {k.replace('shardroot_', ''): float(v) for k, v in (l.rsplit(' ', 1) for l in text.splitlines() if l[0] != '#')}


def sample():
    total = collections.Counter()
    for p in nodes:
        if live[p['name']].poll() is None:
            total.update(own := metrics(p))
            total[p['name']] = own.get('served_replicas', 0)
            total[p['name'] + ' leads'] = own.get('primaries', 0)
            total['cpu'] += sum(map(int, open(f"/proc/{live[p['name']].pid}/stat").read().rsplit(')', 1)[1].split()[11:13])) / 100
    return total


def forget_files(folder):
    for path, _, names in os.walk(folder):
        for name in names:
            fd = os.open(os.path.join(path, name), os.O_RDONLY)
            os.fdatasync(fd), os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED), os.close(fd)


def until(t):
    time.sleep(max(0, t - time.time()))


def run():
    sp.run(['rm', '-rf', OUT]), os.makedirs(OUT)
    [start(p) for p in procs]
    while not ((m := sample())['served_replicas'] >= m['replicas'] > 0 and m['primaries'] * 3 >= m['replicas']):
        assert all(p.poll() is None for p in live.values()), 'a server has ended'
        time.sleep(0.5)
    # The rest of a virtual machine: what its host and its network take. With several shares, each is for the next core.
    for core, taken in zip(sorted(set(NODE_CORES)), itertools.cycle(E('TAKEN').split(',')) if E('TAKEN') else []):
        spin = f"import time\nwhile 1:\n t = time.monotonic() + {float(taken) / 100} * 0.004\n while time.monotonic() < t: pass\n time.sleep(0.004 - {float(taken) / 100} * 0.004)"
        others.append(sp.Popen(['taskset', '-c', core, 'chrt', '-f', '1', 'python3', '-c', spin]))
    number = int(open(C + '/round').read()) + 1 if os.path.exists(C + '/round') else 2
    open(C + '/round', 'w').write(str(number))
    begin = int(time.time()) + 3
    back = begin + BEFORE + OFF
    senders = [sp.Popen(bench + flags + ['--round', str(number), '--start-at', str(begin), '--duration', f'{BEFORE + OFF + AFTER}s'], stdout=open(f'{OUT}/{name}.jsonl', 'w')) for name, flags in loads.items()]
    others.extend(senders)
    perf = sp.Popen(['taskset', '-c', LOAD_CORES, 'perf', 'record', '-q', '-g', '-k', 'realtime', '-F', '199', '-e', 'cpu-clock', '-C', ','.join(set(NODE_CORES)), '-o', OUT + '/perf.data'])
    others.append(perf)
    until(back - OFF - STEP - 1)
    samples = [sample()]
    until(back - OFF - 1)
    samples.append(sample())
    until(back - OFF)
    gone = procs if case == 'cut' else [nodes[int(E('VICTIM', -1))]]
    [live[p['name']].kill() for p in gone], [live[p['name']].wait() for p in gone]
    [forget_files(os.path.dirname(p['data_dir'])) for p in gone if p in nodes]
    until(back)
    samples.append(sample())
    [start(p) for p in gone if case != 'lost']
    for t in range(STEP, AFTER + 1, STEP):
        until(back + t)
        samples.append(sample())
    perf.send_signal(signal.SIGINT), perf.wait()
    json.dump({'back': back, 'off': OFF, 'samples': samples}, open(OUT + '/samples.json', 'w'))
    if E('JUDGE'):
        print('the loads ended with', [s.wait() for s in senders])
    show(begin, back, samples)


def show(begin, back, samples):
    lines = {name: [json.loads(l) for l in open(f'{OUT}/{name}.jsonl') if 'started_at' not in l] for name in loads}
    grants = [(time.mktime(time.strptime(m[1], '%Y-%m-%dT%H:%M:%S')), int(m[2])) for p in procs if p not in nodes
              for m in re.finditer(r'time=(\S+?)\.\d+Z .*fail over.* shards=(\d+)', open(f"{OUT}/{p['name']}.log").read())]
    print('until cpu% served grants', *[f'| {name}: late% acks reads old, refused writes reads, slowest' for name in loads], '| wrong | led/served by each node')
    for i, t in [(1, -OFF)] + [(3 + i, t) for i, t in enumerate(range(STEP, AFTER + 1, STEP))] + ([(2, 0)] if case == 'away' else []):
        first = t - (OFF if t == 0 and OFF else STEP)
        row, wrong = ['%4d %4.0f %4d %4d' % (t, (samples[i]['cpu'] - samples[i - 1]['cpu']) * 100 / (OFF if t == 0 and OFF else STEP), samples[i]['served_replicas'], sum(n for at, n in grants if first <= at - back < t))], 0
        for name in loads:
            some = [l for l in lines[name] if first < begin + l['seconds'] - back <= t + 0.5]
            late = [100 * sum(l['timed'][k]['late'] for l in some) / max(1, sum(l['timed'][k]['count'] for l in some)) for k in ('acks', 'reads', 'old_reads')]
            reads, wrong = sum(l['refused_reads'] for l in some), wrong + sum(l['wrong_answers'] for l in some)
            row.append('| %5.1f %5.1f %5.1f %6d %5d %5.1f' % (*late, sum(l['refused'] for l in some) - reads, reads, max([l['ack_max_ms'] for l in some] + [0]) / 1000))
        print(*row, '|', wrong, '|', *['%d/%d' % (samples[i][p['name'] + ' leads'], samples[i][p['name']]) for p in nodes])


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    run()
finally:
    [p.kill() for p in [*live.values(), *others]], [p.wait() for p in [*live.values(), *others]]
