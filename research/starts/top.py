#!/usr/bin/env python3
"""top.py PERF_FILE PIDS FROM UNTIL [N]: CPU-seconds of some processes between two monotonic times, by kind of work, and by function if N is given."""
import collections, re, subprocess, sys
pids, first, last = sys.argv[2].split(','), float(sys.argv[3]), float(sys.argv[4])
kinds = [('open the store', r'store\.Open|node\.New'), ('load page lists', r'Builder\)\.load'), ('check pages', r'Disk\)\.(verify|CheckSome)'), ('catch up', r'run\)\.catchUp'),
         ('store a copy', r'run\)\.(copyWhole|storeWhole)'), ('other repair', r'Builder\)\.build'), ('serve a repair', r'Node\)\.Answer|Manager\)\.Answer'), ('read ahead', r'readAhead'), ('fold and spill', r'Store\)\.Tidy'),
         ('commit', r'Disk\)\.Commit'), ('batches: curve', r'moveCommitments'), ('batches: pages', r'Computer\)\.Compute'), ('warm terms', r'warmTerms|MakeLeaves|OpenAhead|checkTermsEarly'),
         ('reads: curve', r'(?s)^(?=.*node/reads)(?=.*crypto/c[uo])'), ('reads: other', r'node/reads|node/api|net/http1'), ('transport', r'net/transport'), ('collector', r'gcBgMark|bgsweep|bgscavenge'),
         ('loop, log, signatures', r'internal/node|app/daemon'), ('runtime and other', '')]
kinds = [(k, re.compile(r)) for k, r in kinds]
by_kind, by_function, faults = collections.Counter(), collections.Counter(), 0
text = subprocess.run(['perf', 'script', '-i', sys.argv[1], '-F', 'pid,time,ip,sym', '--pid', sys.argv[2]], capture_output=True, text=True).stdout
for sample in text.split('\n\n'):
    head, _, stack = sample.strip('\n').partition('\n')
    if not head or head.split()[0] not in pids or not first <= float(head.split()[1].rstrip(':')) <= last:
        continue
    by_kind[next(k for k, r in kinds if r.search(stack))] += 1
    faults += 'exc_page_fault' in stack
    by_function.update({re.sub(r'\[.*\]|github.com/shardroot/shardroot/internal/', '', l.split(None, 1)[-1]) for l in stack.splitlines()})
print('total %.2f s, of which page faults %.2f:' % (sum(by_kind.values()) / 499, faults / 499), '; '.join('%s %.2f' % (k, n / 499) for k, n in by_kind.most_common()))
for k, n in by_function.most_common(int(sys.argv[5]) if len(sys.argv) > 5 else 0):
    print('%6.2f %s' % (n / 499, k))
