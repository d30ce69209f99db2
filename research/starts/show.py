#!/usr/bin/env python3
"""show.py REPORTS [CASE [N]]: one line for each report of faults.py, or the profile of one case with its N busiest functions."""
import json, os, subprocess, sys
for r in map(json.loads, open(sys.argv[1])):
    load = r['load']
    if len(sys.argv) == 2:
        steps = r.get('served_unready', [])
        print(r['case'], 'whole after', r.get('whole_after_s'), 'steady', r['steady_cores'][0], 'victim', *(r.get('victim') or {}).values(), 'repairs', r.get('repairs'),
              'peers', *[round(p['user_s'] + p['system_s'], 1) for p in r.get('peers', [])], 'sent', *r.get('peers_sent_mb', []), 'slowest', load['ack_max_ms'], 'gap', load['max_root_gap_ms'],
              'late', load['late_acks_percent'], load['late_reads_percent'], 'wrong', load['wrong_answers'])
        print(' steps', *['%g:%d/%d' % tuple(s) for s in steps[:3] + steps[3::max(1, len(steps) // 6)]])
        print(' late acks', *load['each_2s_late_acks_percent'], '\n read p99', *['x' if v > 1e8 else v for v in load['each_2s_read_p99_ms']])
    elif r['case'] == sys.argv[2]:
        for pids in ([r['pids'][-1]], r['pids'][:-1]):
            subprocess.run([sys.executable, os.path.dirname(os.path.abspath(__file__)) + '/top.py', f"{os.path.dirname(sys.argv[1]) or '.'}/perf-{r['tag']}{r['case']}.data",
                            ','.join(map(str, pids)), *map(str, r['span']), sys.argv[3] if len(sys.argv) > 3 and len(pids) == 1 else '0'])
