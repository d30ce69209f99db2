#!/usr/bin/env python3
"""Times one fault beside a steady load, on a kept cluster of full shards. See README.md beside this file.

  faults.py make PROGRAM           makes the cluster in $WORK/c and preloads it
  faults.py run PROGRAM CASE...    starts it, runs each case in turn, and stops it

Cases: none, restart (killed for 1 s), away (killed for 60 s), pause (stopped for 60 s), wipe, lost (killed for good), cut (all killed),
kill (killed for 6 s), freeze (stopped for 6 s), slow (stopped for 80 ms in every 100), hiccup (0.5 s in every 5), hot.
A case such as kill@0.4 comes that many seconds later in the epoch, and none=8000 has that rate.
"""
import json, os, shutil, signal, subprocess as sp, sys, time, urllib.request

E = os.environ.get
WORK, PORT = E('WORK', os.getcwd()), int(E('PORT', 7400))
NODE_CORES, LOAD_CORES = E('NODE_CORES', '0,1,2,3').split(','), E('LOAD_CORES', '4-6')
SHARDS, RATE, MEMORY = int(E('SHARDS', 24)), E('RATE', '3780'), E('MEMORY', '800MiB')
RECORDS, C = int(E('RECORDS', 365833 * SHARDS)), os.path.join(WORK, E('CLUSTER', 'c'))
VICTIM, TAG = E('VICTIM', 'node-%d' % len(NODE_CORES)), E('TAG', '')
program = os.path.realpath(sys.argv[2])
bench = ['taskset', '-c', LOAD_CORES, E('BENCH', program), 'bench', '--config', C + '/client.json', '--json', '--verify', '0.02']
steady = bench + ['--seed', '1', '--records', str(RECORDS), '--sorted', '--value-bytes', E('VALUE_BYTES', '200')]
hot = bench + ['--seed', '2', '--records', E('HOT_RECORDS', '366000'), '--load', 'hot-shard', '--batched']
live = {}


def make():
    dev = sp.Popen([program, 'dev', '--dir', C, '--port', str(PORT), '--pprof-port', str(PORT + 100), '--nodes', str(len(NODE_CORES)), '--cores', E('MAKE_CORES', '2'), '--memory', E('MAKE_MEMORY', '1500MiB'),
                    '--shards', str(SHARDS), '--max-shards', str(SHARDS), '--shard-numbers', str(SHARDS * 4 // 3), '--slots', E('SLOTS', '4096'), '--page-records', E('PAGE_RECORDS', '160'),
                    '--no-merges', '--split-writes', '1000000', '--replace-after', '30m'] + E('DEV_FLAGS', '').split(), stdout=sp.PIPE)
    try:
        dev.stdout.readline()
        sp.run(steady + ['--duration', '0'], check=True, stdout=sp.DEVNULL)
        if E('HOT_RECORDS'):
            sp.run(hot + ['--duration', '0'], check=True, stdout=sp.DEVNULL)
        shutil.copy(C + '/processes.json', C + '/kept.json')
    finally:
        dev.terminate(), dev.wait()


def start(p, perf=None):
    cores = NODE_CORES[int(p['name'][5:]) - 1] if p['role'] == 'node' else LOAD_CORES
    c = [program] + p['command'][1:]
    c[c.index('--cores') + 1], c[c.index('--memory') + 1] = '1', MEMORY
    live[p['name']] = sp.Popen(['taskset', '-c', cores] + c, stdout=open(p['log'], 'a'), stderr=sp.STDOUT)


def kill(p):
    live[p['name']].kill(), live[p['name']].wait()


def metrics(p):
    try:
        text = urllib.request.urlopen(p['url'] + '/metrics', timeout=0.5).read().decode()
    except Exception:
        return {}
    return {k.replace('shardroot_', ''): float(v) for k, v in (l.rsplit(' ', 1) for l in text.splitlines() if l[0] != '#' and '{' not in l)}


def ready(p):
    try:
        return urllib.request.urlopen(p['url'] + '/readyz', timeout=0.5).status == 200
    except Exception:
        return False


def usage(p):
    pid = live[p['name']].pid
    f = open(f'/proc/{pid}/stat').read().rsplit(')', 1)[1].split()
    io = dict(l.split(': ') for l in open(f'/proc/{pid}/io'))
    return dict(user_s=int(f[11]) / 100, system_s=int(f[12]) / 100, read_mb=int(io['read_bytes']) / 1e6, written_mb=int(io['write_bytes']) / 1e6)


def minus(a, b):
    return {k: round(a[k] - b.get(k, 0), 2) for k in a}


def next_round():
    path = C + '/round'
    n = int(open(path).read()) + 1 if os.path.exists(path) else 2
    open(path, 'w').write(str(n))
    return str(n)


def profile(name):
    """With PERF=1, samples the nodes' cores. The report has the victim's pid and the time of its return, for top.py."""
    if E('PERF'):
        return sp.Popen(['taskset', '-c', LOAD_CORES, 'perf', 'record', '-q', '-g', '-k', 'monotonic', '-F', '499', '-e', 'cpu-clock', '-C', ','.join(set(NODE_CORES)),
                         '-o', f'{WORK}/perf-{TAG}{name}.data'], stdout=sp.DEVNULL, stderr=sp.DEVNULL)


def case(name, procs):
    global VICTIM, RATE
    name, _, rate = name.partition('=')
    RATE = rate or RATE
    name, _, phase = name.partition('@')
    if phase:  # A shard that keeps failing over is handed back ever later, so these cases take the nodes in turn.
        VICTIM = 'node-%d' % (int(VICTIM[5:]) % len(NODE_CORES) + 1)
    nodes = [p for p in procs if p['role'] == 'node']
    victim = next(p for p in nodes if p['name'] == VICTIM)
    peers = [p for p in nodes if p is not victim]
    away = {'restart': 1, 'away': 60, 'pause': 60, 'wipe': 1, 'lost': 1, 'cut': 3, 'kill': 6, 'freeze': 6}.get(name, 0)
    lead, seconds = 8 + float(phase or 0), int(E('SECONDS_AFTER', {'lost': 90, 'wipe': 60, 'cut': 50, 'kill': 2, 'freeze': 2}.get(name, 30))) + away + 8
    begin, r, out = int(time.time()) // 2 * 2 + 4, next_round(), {'case': name, 'tag': TAG, 'rate': int(RATE), 'load_average': os.getloadavg()[0]}
    flags = ['--round', r, '--interval', '2s']
    load = sp.Popen(steady + flags + E('BENCH_FLAGS', '').split() + ['--rate', RATE, '--start-at', str(begin), '--duration', f'{seconds}s', '--patience', '100s'], stdout=open(f'{C}/load.jsonl', 'w'))
    flood = None
    if name == 'hot':
        flood = sp.Popen(hot + flags + ['--rate', E('HOT_RATE', '30000'), '--write-rate', '1000', '--start-at', str(begin + 8), '--duration', f'{seconds - 8}s'], stdout=open(f'{C}/hot.jsonl', 'w'))
    perf = profile(name)
    time.sleep(begin + 2 - time.time())
    before = [usage(p) for p in nodes]
    time.sleep(begin + 8 - time.time())
    out['steady_cores'] = [round((usage(p)['user_s'] + usage(p)['system_s'] - b['user_s'] - b['system_s']) / 6, 2) for p, b in zip(nodes, before)]
    time.sleep(max(0, begin + lead - time.time()))
    send = live[VICTIM].send_signal
    if away:
        stopped, gone = name in ('pause', 'freeze'), procs if name == 'cut' else [victim]
        send(signal.SIGSTOP) if stopped else [kill(p) for p in gone]
        if name in ('wipe', 'lost'):
            shutil.rmtree(victim['data_dir'])
        time.sleep(max(0, begin + lead + away - time.time()))
        before = {p['name']: usage(p) for p in nodes if stopped or p not in gone}
        sent = {p['name']: metrics(p).get('peer_sent_bytes_total', 0) for p in peers}
        send(signal.SIGCONT) if stopped else [start(p) for p in gone if name != 'lost']
        t0, steps, out['span'] = time.time(), [], [time.monotonic()]
        time.sleep(2.5 if stopped else 0)  # It does not know at once that it is behind.
        while name == 'lost' and time.time() - t0 < 300:
            now = (sum(int(metrics(p).get('served_replicas', 0)) for p in peers), sum(int(metrics(p).get('replicas_unready', 0)) for p in peers))
            if not steps or steps[-1][1:] != now:
                steps.append((round(time.time() - t0, 1),) + now)
            if now == (3 * SHARDS, 0):
                break
            time.sleep(1)
        m = {}
        while name != 'lost' and (load.poll() is None or time.time() - t0 < 300):
            m = metrics(victim)
            now = (int(m.get('served_replicas', -1)), int(m.get('replicas_unready', -1)))
            if not steps or steps[-1][1:] != now:
                steps.append((round(time.time() - t0, 1),) + now)
            if now[0] > 0 and now[0] == m['replicas'] and now[1] == 0 and all(ready(p) for p in (nodes if name == 'cut' else [victim])):
                break
            time.sleep(0.2)
        out.update(whole_after_s=round(time.time() - t0, 1), served_unready=steps, victim=minus(usage(victim), before.get(VICTIM, {})) if m else None, records=m.get('served_records'), repairs=m.get('repairs_total'),
                   peers=[minus(usage(p), before.get(p['name'], {})) for p in peers], peers_sent_mb=[round((metrics(p).get('peer_sent_bytes_total', 0) - sent[p['name']]) / 1e6) for p in peers])
        out['span'].append(time.monotonic())
    elif name in ('slow', 'hiccup'):
        stop, go = (0.08, 0.02) if name == 'slow' else (0.5, 4.6)
        while time.time() < begin + seconds:
            send(signal.SIGSTOP), time.sleep(stop), send(signal.SIGCONT), time.sleep(go)
    else:
        before, out['span'] = [usage(p) for p in nodes], [time.monotonic()]
        time.sleep(float(E('WINDOW', seconds - 9)))
        out['nodes'] = [minus(usage(p), b) for p, b in zip(nodes, before)]
        out['span'].append(time.monotonic())
    out['pids'] = [live[p['name']].pid for p in nodes]
    for label, process, path in (('load', load, 'load'), ('hot', flood, 'hot')):
        if process:
            process.wait()
            lines = [json.loads(l) for l in open(f'{C}/{path}.jsonl')]
            keys = 'sealed_per_s reads_per_s ack_p50_ms ack_p99_ms ack_max_ms late_acks_percent late_reads_percent read_p99_ms old_read_p99_ms refused wrong_answers max_root_gap_ms server_cpu_s'.split()
            out[label] = {k: round(lines[-1][k], 2) for k in keys if k in lines[-1]}
            for k in ('late_acks_percent', 'ack_max_ms', 'read_p99_ms', 'refused') + ('reads_per_s',) * (label == 'hot'):
                out[label]['each_2s_' + k] = [round(l.get(k, 0)) for l in lines[:-1]]
    perf and (perf.send_signal(signal.SIGINT), perf.wait())
    out['batches'] = [metrics(p).get('batches_total') for p in nodes]
    out['late_batches'] = [metrics(p).get('late_batches_total') for p in nodes]
    print(json.dumps(out), flush=True)


def run():
    procs = json.load(open(C + '/kept.json'))
    try:
        [start(p) for p in procs]
        for name in sys.argv[3:]:
            t0 = time.time()
            while not all(ready(p) and (metrics(p).get('primaries') or SHARDS < 12 or time.time() - t0 > 40) for p in procs if p['role'] == 'node'):
                assert time.time() - t0 < 300, 'the cluster is not ready'
                time.sleep(0.3)
            print('ready after', round(time.time() - t0, 1), 's', file=sys.stderr, flush=True)
            time.sleep(float(E('REST', 4)))
            case(name, procs)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        [p.kill() for p in live.values()]
        [p.wait() for p in live.values()]


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
{'make': make, 'run': run}[sys.argv[1]]()
