#!/usr/bin/env python3
"""kinds.py FOLDER [FROM UNTIL [N [PATTERN]]]: the nodes' CPU in a run of cut.py, by kind of work in each 10 s, or their N busiest functions in some seconds."""
import collections, json, os, re, subprocess, sys
folder = sys.argv[1]
run = json.load(open(folder + '/samples.json'))
kinds = [(k, re.compile(r)) for k, r in [
    ('open', r'store\.Open|node\.New$|node\.New\n|adviseHuge'), ('ready pages', r'readyPages'), ('load lists', r'Builder\)\.load'), ('check', r'Disk\)\.(verify|CheckSome)'), ('repair', r'node/repair|Builder\)\.build'),
    ('read ahead', r'readAhead|\)\.Warm\n'), ('compact', r'\)\.Tidy'), ('commit', r'Disk\)\.Commit|Committer\)'), ('batch curve', r'moveCommitments'), ('batch pages', r'Computer\)\.Compute'), ('warm terms', r'node/terms'),
    ('derive', r'openSlowly'), ('past epochs', r'readPast|storedEpoch'), ('publish', r'Service\)\.Publish'), ('read curve', r'(?s)^(?=.*node/reads)(?=.*crypto/c[uo])'), ('read store', r'(?s)^(?=.*node/reads)(?=.*node/store)'),
    ('caches', r'node/cache'), ('read port', r'node/reads|net/http1'), ('write port', r'node/api|net/signing'), ('peers', r'net/transport'), ('collector', r'gcBgMark|bgsweep|bgscavenge'),
    ('loop, log', r'internal/node|app/daemon'), ('runtime', '')]]
if not os.path.exists(folder + '/perf.txt'):
    subprocess.run(['perf', 'script', '-i', folder + '/perf.data', '-F', 'comm,time,ip,sym'], stdout=open(folder + '/perf.txt', 'w'), stderr=subprocess.DEVNULL)
table, functions = collections.defaultdict(collections.Counter), collections.Counter()
for sample in open(folder + '/perf.txt').read().split('\n\n'):
    head, _, stack = sample.strip('\n').partition('\n')
    if not head:
        continue
    t, stack = float(head.split()[-1].rstrip(':')) - run['back'], stack + '\n'
    column = int(t // 10) * 10 + 10 if t >= 0 else -run['off'] if -10 <= t + run['off'] < 0 else None
    kind = 'idle' if head.startswith('swapper') else 'others' if not head.startswith('s') else next(k for k, r in kinds if r.search(stack))
    if column is not None:
        table[kind][column] += 1
        table['(page faults)'][column] += bool(re.search('exc_page_fault|madvise', stack))
        table['(reads of the disk)'][column] += bool(re.search('io_submit|pread|io_getevents|io_uring', stack))
    if len(sys.argv) > 2 and float(sys.argv[2]) <= t < float(sys.argv[3]) and kind not in ('idle', 'others') and re.search((sys.argv + [''] * 2)[5], kind + '\n' + stack):
        functions.update({re.sub(r'\[.*\]|github.com/shardroot/shardroot/internal/', '', l.split(None, 1)[-1]) for l in stack.splitlines() if l.strip()})
columns = sorted({c for row in table.values() for c in row})
if len(sys.argv) == 2:
    print('%-20s' % 'CPU-seconds until', *['%5d' % c for c in columns], '  all')
    for kind, row in sorted(table.items(), key=lambda item: -sum(item[1].values())):
        print('%-20s' % kind, *['%5.2f' % (row[c] / 199) for c in columns], '%5.1f' % (sum(n for c, n in row.items() if c > 0) / 199))
for name, n in functions.most_common(int((sys.argv + ['40'] * 3)[4])):
    print('%6.2f %s' % (n / 199, name))
