#!/usr/bin/env python3
"""Starts a cluster, runs some cases on it, and prints one short line for each. See README.md beside this file.

  cell.py PROGRAM SHAPE CASE...

SHAPE is large (three nodes), four (four one-core nodes) or many (NODES small ones). A CASE is FAULT=RATE, where FAULT
is none, slow (a node is stopped for 80 ms in every 100), hiccup (0.5 s in every 5), loop (a busy loop shares its core), kill@SECONDS or freeze@SECONDS.
"""
import datetime, http.client, json, os, random, shutil, signal, subprocess as sp, sys, tempfile, threading, time, urllib.request

E = os.environ.get
program, shape, cases = os.path.realpath(sys.argv[1]), sys.argv[2], sys.argv[3:]
SERVERS, LOAD, PORT, SECS = E('SERVER_CORES', '0-2'), E('LOAD_CORES', '3'), int(E('PORT', 7400)), int(E('SECS', 20))
nodes, shards, slots, page, records, more = {
    'large': (3, 256, 512, 32, 1200000, []),
    'four': (4, 136, 4096, 16, 1500000, ['--cores', '1', '--memory', '2GiB']),
    'many': (int(E('NODES', 100)), int(E('NODES', 100)) * 8 // 3, 128, 8, 150000, ['--cores', '1', '--memory', '650MiB']),
}[shape]
shards, records = int(E('SHARDS', shards)), int(E('RECORDS', records))
work, restarted = tempfile.mkdtemp(), []
bench = ['taskset', '-c', LOAD, E('LOADER', program), 'bench', '--config', work + '/client.json', '--json', '--verify', '0.02', '--seed', str(random.getrandbits(30)),
         '--records', str(records)]


def total(procs, name):
    texts = (urllib.request.urlopen(p['url'] + '/metrics', timeout=5).read().decode() for p in procs)
    return sum(float(l.split()[-1]) for t in texts for l in t.splitlines() if l.startswith('shardroot_' + name))


def cpu(procs):
    return sum(sum(map(int, open(f"/proc/{p['pid']}/stat").read().rsplit(')', 1)[1].split()[11:13])) for p in procs) / 100


def phases(url, until, out):
    """Reads absent keys from one node, and notes how long those take, weighted by their time, in each tenth of a second after a seal."""
    link, times = http.client.HTTPConnection(url.split('//')[1]), [[] for _ in range(10)]
    get = lambda path: link.request('GET', path) or link.getresponse().read()
    sealed = datetime.datetime.fromisoformat(json.loads(get('/v1/root'))['time'].replace('Z', '+00:00')).timestamp()
    while (began := time.time()) < until:
        get('/v1/key?key_hex=' + random.randbytes(16).hex())
        times[int((began - sealed) % 1 * 10)].append(time.time() - began)
        time.sleep(0.003)
    out.append(' ms by phase: ' + ' '.join('%.1f' % (1000 * sum(x * x for x in t) / sum(t)) for t in times))


def case(number, text, procs):
    fault, rate = text.split('=')
    fault, _, phase = fault.partition('@')
    members, sealers = [p for p in procs if p['role'] == 'node'], [p for p in procs if p['role'] == 'sealer']
    victim, begin = members[-number % len(members)], int(time.time()) + 4
    load = sp.Popen(bench + E('BENCH_FLAGS', '').split() + ['--rate', rate, '--round', str(number), '--start-at', str(begin), '--duration', f'{SECS}s'], stdout=sp.PIPE)
    batches = total(members, 'batches_total')
    time.sleep(max(0, begin + 2 - time.time()))
    before = cpu(members), cpu(sealers)
    probed = []
    if E('PHASES'):
        threading.Thread(target=phases, args=(members[0]['url'], begin + SECS - 1, probed)).start()
    if fault in ('kill', 'freeze'):
        time.sleep(6 + float(phase or 0))
        os.kill(victim['pid'], signal.SIGKILL if fault == 'kill' else signal.SIGSTOP)
    if fault == 'loop':  # Each node gets a core of its own.
        first = int(SERVERS.split('-')[0])
        for i, p in enumerate(members):
            sp.run(['taskset', '-apc', str(first + i), str(p['pid'])], stdout=sp.DEVNULL)
        restarted.append(sp.Popen(['taskset', '-c', str(first + members.index(victim)), 'timeout', str(SECS - 2), 'sh', '-c', 'while :; do :; done']))
    stop, go = {'slow': (0.08, 0.02), 'hiccup': (0.5, 4.6)}.get(fault, (0, 0))
    while stop and time.time() < begin + SECS - stop - go:
        os.kill(victim['pid'], signal.SIGSTOP), time.sleep(stop), os.kill(victim['pid'], signal.SIGCONT), time.sleep(go)
    time.sleep(max(0, begin + SECS - time.time()))
    out = ''
    if fault not in ('kill', 'freeze'):
        per_write = 1e6 / (SECS - 2) / int(rate)
        out = ' us=%.1f+%.1f' % ((cpu(members) - before[0]) * per_write, (cpu(sealers) - before[1]) * per_write)
    r = json.loads(load.communicate()[0].splitlines()[-1])
    if fault == 'freeze':
        os.kill(victim['pid'], signal.SIGCONT), time.sleep(8)
    elif fault == 'kill':
        restarted.append(sp.Popen(['taskset', '-c', SERVERS] + victim['command'], stdout=sp.DEVNULL, stderr=sp.DEVNULL))
        victim['pid'] = restarted[-1].pid
        time.sleep(8)
    else:
        out += ' b/s=%.2f' % ((total(members, 'batches_total') - batches) / shards / SECS)
    print(f"{E('TAG', '')} {shape} {text} ack={r['ack_p50_ms']:.0f}/{r['ack_p99_ms']:.0f}/{r['ack_max_ms']:.0f} late={r['late_acks_percent']:.1f}"
          f" rd={r['read_p99_ms']:.0f},{r['late_reads_percent']:.1f}% old={r['old_read_p99_ms']:.0f}{out}"
          + ''.join(f' {k}={r[k]}' for k in ('refused', 'wrong_answers') if r[k]) + ''.join(probed), flush=True)


dev = sp.Popen(['taskset', '-c', SERVERS, program, 'dev', '--dir', work, '--port', str(PORT), '--nodes', str(nodes), '--shards', str(shards), '--max-shards', str(shards),
                '--no-merges', '--slots', E('SLOTS', str(slots)), '--page-records', E('PAGE_RECORDS', str(page))] + more + E('DEV_FLAGS', '').split(), stdout=sp.PIPE, stderr=sp.DEVNULL)
try:
    dev.stdout.readline()
    sp.run(bench + ['--duration', '0'], check=True, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    time.sleep(float(E('REST', 3)))
    procs = json.load(open(work + '/processes.json'))
    for i, text in enumerate(cases):
        case(i + 1, text, procs)
finally:
    for p in restarted + [dev]:
        p.terminate(), p.wait()
    shutil.move(work, E('KEEP')) if E('KEEP') else shutil.rmtree(work)
