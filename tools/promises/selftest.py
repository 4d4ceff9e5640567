"""`check TESSELLATE --self-test`: shows that the judge can fail. It doctors sound histories in one way at a time,
and runs a guest that does not lock, and a `tessellate` whose `checkpoint` only says that it has succeeded."""
import copy, re
from concurrent.futures import ThreadPoolExecutor
from judge import Judge, load

BASE = dict(number=0, seed=1, workload='self-test', guest='witness', args=[], options=['--placement', 'spread', '--checkpoint-every', '1000h'], default=False, mode='hosts', nodes=3, cores=1,
            threads=4, spares=0, near=False, pipe=False, adopt=False, etcd=False, early=False, gap=1, seconds=200, at_exit=None, apart=False,
            faults=['kill-worker', 'short-pause', 'stop-term', 'isolate', 'signal+kill'])
SOUND = 'file', 'pipe', 'shared'
TRIALS = {
    'file': BASE,
    'pipe': dict(BASE, pipe=True, args=['port=7000', 'forks=40', 'execs=1'], gap=3, faults=['migrate', 'short-pause', 'short-pause']),
    'shared': dict(BASE, neighbour=True, faults=['kill-worker']),
    'unlocked': dict(BASE, args=['sabotage=1'], faults=['short-pause']),
    'liar': dict(BASE, faults=['kill-worker', 'kill-node']),
}


def find(events, event, after=None, **fields):
    start = events.index(find(events, 'fault', kind=after)) if after else 0
    return next(e for e in events[start:] if e['event'] == event and all(re.match(str(v), str(e.get(k))) for k, v in fields.items()))


def race(*threads):
    """Replaces the accesses of one round."""
    def doctor(events):
        e = find(events, 'stderr', line='R 5 ')
        head, *lists = e['line'].split('|')
        e['line'] = '|'.join([head] + [f'{ops} {text[text.index("m="):]}' for ops, text in zip(threads + ('',) * 4, lists)])
    return doctor


def edit(event, field, change, after=None, **fields):
    def doctor(events):
        e = find(events, event, after, **fields)
        e[field] = change(e[field])
    return doctor


def repeat(event, after=None, back=0, **fields):
    """Says an event again, a little later."""
    def doctor(events):
        at = events.index(find(events, event, after, **fields))
        events.insert(at + 1 + back, dict(events[at]))
    return doctor


def late(events):
    for e in events[events.index(find(events, 'struck', 'kill-worker')) + 1:]:
        e['t'] += 11


def leak(events):
    find(events, 'log')['words'].append(find(events, 'stderr', line='P 5 ')['line'].split()[2])


def hang(events):
    events[events.index(find(events, 'settled')):-1] = [dict(t=99, event='gave-up', kind='hang', text='awaiting a step', state=None)]


def rob_neighbour(events):
    edit('files', 'journal', lambda s: s.split('\n', 1)[1])([e['inner'] for e in events if e['event'] == 'neighbour'])


def halt(events):
    events.insert(events.index(find(events, 'struck', 'kill-worker')), dict(t=1, event='exit', who=0, status=125, said='tessellate: cannot recover'))


def halt_at_the_end(events):
    find(events, 'exit', status='0').update(status=125, said='tessellate: the job has already finished, with status 0: a file is no longer as the program left it')


DOCTORED = [
    ('order', 'file', 'store buffering', race('w0=1 r1=0', 'w1=1 r0=0')),
    ('order', 'file', 'a message that overtakes its data', race('w0=1 x4=0:1', 'r4=1 r0=0')),
    ('order', 'file', 'readers that disagree on two stores', race('w0=1', 'w1=1', 'r0=1 r1=0', 'r1=1 r0=0')),
    ('order', 'file', 'an addition that is lost', race('x4=0:1', 'x4=0:1')),
    ('order', 'file', 'a value from another round', race('r1=-8123456')),
    ('order-one-node', 'file', 'store buffering on two cores', lambda events: (events[0].update(cores=2), race('w0=1 r1=0', 'w1=1 r0=0')(events))),
    ('locks', 'file', 'two threads in the mutex', edit('stderr', 'line', lambda s: s.replace('m=1 ', 'm=0 '), line='R 5 ')),
    ('never-stale', 'file', 'a stale load after a pause', edit('stderr', 'line', lambda s: re.sub(r'(r\d+)=\d+', r'\1=-77', s), 'short-pause', line='R ')),
    ('together', 'file', 'a step from a state that never was', edit('stderr', 'line', lambda s: s + '0', 'kill-worker', line='P ')),
    ('slight-faults', 'file', 'work lost to a short pause', repeat('stderr', 'short-pause', 9, line='P ')),
    ('stop', 'file', 'the wrong status', edit('exit', 'status', lambda s: 1, 'stop-term')),
    ('runs-again-soon', 'file', 'a late recovery', late),
    ('no-hang', 'file', 'a hang', hang),
    ('finishes', 'file', 'a halt after one kill', halt),
    ('finishes', 'file', 'a halt that says that the job has finished', halt_at_the_end),
    ('old-threads-stop', 'file', 'an old worker that computes', edit('old-worker', 'ticks', lambda n: 90)),
    ('output-file', 'file', 'a line twice', edit('files', 'stdout', lambda s: s.split('\n')[0] + '\n' + s)),
    ('files', 'file', 'a line missing from a file', edit('files', 'journal', lambda s: s.split('\n', 1)[1])),
    ('signals', 'file', 'a lost signal', edit('stderr', 'line', lambda s: 'SIGNALS 0', line='SIGNALS')),
    ('no-strays', 'file', 'a worker left behind', edit('strays', 'commands', lambda c: ['tessellate worker'])),
    ('no-data-in-logs', 'file', 'a value in the log', leak),
    ('files', 'shared', 'a line missing from the other job\'s file', rob_neighbour),
    ('bins', 'file', 'a wrong load beside turns', lambda events: (find(events, 'statistics').update(turns=1), race('r1=-8123456')(events))),
    ('memory-budget', 'file', 'a node that holds too much', lambda events: events[0]['options'].extend(['--memory-per-node', '1M'])),
    ('output-pipe', 'pipe', 'piped bytes twice', repeat('piped')),
    ('sockets', 'pipe', 'a message twice', repeat('heard')),
    ('exec-child', 'pipe', 'a child run twice', repeat('stderr', line='CHILD')),
    ('forked-child', 'pipe', 'a line twice in the child\'s file', edit('files', 'forked', lambda s: s + s.split()[-1] + '\n')),
]


def main(run, binary, out, jobs):
    liar = out / 'liar'
    liar.write_text(f'#!/bin/sh\n[ "$1" = checkpoint ] || exec "{binary}" "$@"\n')
    liar.chmod(0o755)
    with ThreadPoolExecutor(jobs) as pool:
        judged = dict(zip(TRIALS, pool.map(lambda name: run(TRIALS[name], liar if name == 'liar' else binary, out / f'{name}.jsonl'), TRIALS)))

    def broken(judge):
        return {p for b in judge.breaks for p in [b['promise']] + b['also']}
    results = [(not judged[name].breaks + judged[name].errors, f'the sound history {name}.jsonl passes') for name in SOUND]
    results += [('locks' in broken(judged['unlocked']), 'locks: a guest that does not lock'),
                ('confirmed-kept' in broken(judged['liar']), 'confirmed-kept: a `checkpoint` that lies')]
    sound = {name: load(out / f'{name}.jsonl') for name in SOUND}
    for promise, name, what, doctor in DOCTORED:
        events = copy.deepcopy(sound[name])
        doctor(events)
        results.append((promise in broken(Judge(events)), f'{promise}: {what}'))
    for good, what in results:
        print('ok    ' if good else 'MISSED', what)
    return int(not all(good for good, _ in results))
