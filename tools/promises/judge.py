#!/usr/bin/env python3
"""judge.py HISTORY...: holds each history against the promises of list.md. It reads nothing else."""
import collections, errno, json, re, sys
from pathlib import Path

sys.dont_write_bytecode = True
from faults import FAULTS

LIMITS = {'kill': ('runs-again-soon', 10), 'silent': ('runs-again-soon', 20), 'standby': ('standby', 30)}
MEMORY = {'order', 'no-lost-store', 'locks', 'together'}
TIMING = {'runs-again-soon', 'order-one-node', 'no-strays', 'disk-bounded', 'private'}  # These say nothing of the fault's own promise.

ANSWER = MEMORY | {'right-answer', 'files', 'output-file', 'output-pipe', 'forked-child', 'as-linux'}
# A mechanism's promise, and the counts that show it at work. A wrong answer in such a job counts against it.
MECHANISMS = {'split-pages': ['split_pages'], 'visits': ['visits', 'stays'], 'lent-lines': ['lines_lent'], 'translated': ['excerpts', 'lines_lent'], 'bins': ['turns', 'excerpts'],
              'read-ahead': ['calls_on_loan', 'input_bytes_read_directly'], 'kept-pages': ['kept_bytes', 'copy_bytes'],
              'shortcuts': ['prefetch_requests', 'remote_additions', 'placements']}
COUNTED = {'migrations', 'evicted_pages', 'remote_faults', *(name for names in MECHANISMS.values() for name in names)}
# The promises that a fault exercises besides the one in its row.
ALSO = {'slurm-first-node-lost': 'requeued', **{f'{how}-then-loss': 'failed-disk' for how in ('dead-store', 'frozen-store', 'hung-drive', 'spoiling-drive')}}


def mix(x):
    x = (x + 0x9e3779b97f4a7c15) % 2**64
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 % 2**64
    x = (x ^ x >> 27) * 0x94d049bb133111eb % 2**64
    return x ^ x >> 31


def acyclic(edges):
    after, waiting = collections.defaultdict(list), collections.Counter()
    for a, b in edges:
        after[a].append(b)
        waiting[b] += 1
    ready = [a for a in after if not waiting[a]]
    while ready:
        for b in after.get(ready.pop(), ()):
            waiting[b] -= 1
            if not waiting[b]:
                ready.append(b)
    return not any(waiting.values())


def strongest_model(threads):
    """Which of 'sc' and 'tso' explains these accesses, or why neither does; and whether any thread saw another's store.
    An access is (thread, index, word, value loaded, value stored). Every store to a word has its own value, and their order is known."""
    writer, next_store = {}, {}
    for ops in threads:
        for op in ops:
            if op[4] is not None:
                replaced = op[2], op[4] - 1 if op[3] is None else op[3]
                if replaced in next_store:
                    return f'two stores replaced value {replaced[1]} of word {op[2]}', True
                writer[op[2], op[4]] = next_store[replaced] = op
    reads_from = []
    order = [(writer[value], op) for value, op in next_store.items() if value in writer]
    for op in (op for ops in threads for op in ops if op[3] is not None):
        if op[3] and (op[2], op[3]) not in writer:
            return f'thread {op[0]} loaded {op[3]} from word {op[2]}, which nobody stored in this round', True
        reads_from += [(writer[op[2], op[3]], op)] if op[3] else []
        order += [(op, later) for later in [next_store.get((op[2], op[3]))] if later and later != op]
    shared = any(a[0] != b[0] for a, b in reads_from)
    if acyclic(order + reads_from + [pair for ops in threads for pair in zip(ops, ops[1:])]):
        return 'sc', shared
    pairs = [(a, b) for ops in threads for a in ops for b in ops if a[1] < b[1]]
    if acyclic(order + reads_from + [(a, b) for a, b in pairs if a[2] == b[2]]) and \
       acyclic(order + [(a, b) for a, b in reads_from if a[0] != b[0]] + [(a, b) for a, b in pairs if not (a[3] is None and b[4] is None)]):
        return 'tso', shared
    return 'no order of its accesses explains what was loaded', shared


class Judge:
    def __init__(self, events):
        self.exercised, self.breaks, self.counts, self.errors = collections.Counter(), [], collections.Counter(), []
        self.plan = plan = events[0]
        self.args = dict(a.split('=') for a in plan['args'] if '=' in a)
        self.sequential = plan['cores'] == 1 or 'sequential' in plan['options']
        self.moving = 'restless' in plan['options'] or '--migrate-every' in plan['options']
        self.path, self.undone, self.kept, self.steps_in_epoch = [], {}, [], []
        self.made, self.rollbacks, self.states = {}, [], []
        self.fault, self.status, self.in_charge, self.struck, self.stop = None, None, None, None, None
        self.launches, self.exits, self.killed, self.superseded = {}, {}, set(), set()
        self.heard, self.children, self.piped, self.signals, self.signals_seen, self.memory = [], [], '', 0, None, 0
        self.given, self.halted, self.ended, self.finishing, self.complete = {}, 0, None, False, False
        self.neighbours_events, self.former_readers, self.reader = [], [], 0
        for self.event in events:
            getattr(self, 'on_' + self.event['event'].replace('-', '_'), lambda e: None)(self.event)
        if not self.complete and not self.errors:
            self.errors.append('the history is cut short')
        self.credit_mechanisms()
        if self.neighbours_events:
            other = Judge(self.neighbours_events)
            self.breaks += [dict(b, text=f'in the other job: {b["text"]}') for b in other.breaks]
            self.errors += other.errors
            self.exercised.update(other.exercised)

    def credit_mechanisms(self) -> None:
        """These promises say only that the answer is the same, so one count is a job that came through its faults to that answer."""
        used = [promise for promise, names in MECHANISMS.items() if any(self.counts[name] for name in names)] + ['many-nodes'] * (self.plan['nodes'] > 32)
        if self.counts['faults']:
            self.exercised.update((used + ['only-time'] + ['no-data-loss'] * bool(self.exercised['confirmed-kept'])) * self.counts['finished'])
        for it in self.breaks:
            it['also'] += (used + ['only-time']) * (it['promise'] in ANSWER) + ['no-data-loss'] * (it['promise'] in ('confirmed-kept', 'halt'))
        if self.plan['default']:
            self.counts.update({f'default {name}': self.counts[name] for name in COUNTED})

    def expects(self, what):
        return self.fault and what in FAULTS[self.fault['kind']].expect

    def hold(self, promise, kept, text, times=1):
        self.exercised[promise] += times
        if not kept:
            self.broken(promise, text)

    def broken(self, promise, text):
        kind = self.fault and self.fault['kind']
        promises = {promise}
        if promise not in TIMING:
            promises |= {kind and FAULTS[kind].promise, ALSO.get(kind), self.plan['adopt'] and 'adopt'}
        if promise in MEMORY:
            promises |= {self.expects('stall') and 'never-stale', self.moving and 'migrate-once', '--memory-per-node' in self.plan['options'] and 'little-memory'}
        self.breaks.append(dict(promise=promise, also=sorted(p for p in promises - {promise} if p), t=self.event['t'], fault=kind, text=text[:500]))

    # The guest's reports.

    def on_stderr(self, e):
        line = e['line']
        if re.search(r'panicked|internal error', line):
            self.broken('no-panic', line)
        if self.fault and line.startswith('tessellate: waiting for') and e['t'] - self.fault['t'] <= 35:
            self.fault['told'] = True
        if self.fault and ' is slow: ' in line:
            self.fault['named'] = line
        if line.startswith('FAIL '):
            self.broken(line.split()[1], line)
        elif line.startswith('R '):
            self.round(line)
        elif e['who'] in self.superseded:
            pass
        elif m := re.fullmatch(r'P (\d+) (\w+) (\w+)', line):
            self.step(int(m[1]), m[2], m[3])
        elif m := re.fullmatch(r'END (\d+) \w+', line):
            self.go_back(int(m[1]))
        elif line.startswith('CHILD '):
            self.children.append(line.split()[2])
        elif line.startswith('SIGNALS '):
            self.signals_seen = int(line.split()[1])
        elif line.startswith('RESET ') and '--reset-connections' not in self.given:
            self.broken('sockets', 'a connection was reset without the option')
        elif line.startswith('RESET ') and not line.startswith('RESET connect'):
            self.hold('reset-connections', line.split()[1] in (str(errno.ECONNRESET), str(errno.EPIPE)), f'a connection ended with error {line.split()[1]}')

    def round(self, line):
        head, *lists = line.split('|')
        if len(lists) != self.plan['threads'] or not re.search(r'c=-?\d+$', line):
            return  # A launcher was killed in the middle of the line.
        step, pages = map(int, head.split()[1:])
        threads, counts, turns = [], [], []
        for t, text in enumerate(lists):
            found = re.findall(r'([wrx])(\d+)=(-?\d+):?(-?\d*)', text)
            threads.append([(t, i, int(k), None if op == 'w' else int(a), int(a) if op == 'w' else int(b) if b else None) for i, (op, k, a, b) in enumerate(found)])
            counts.append([int(n) for n in re.findall(r'm=(-?\d+)', text)])
            turns += [int(n) for n in re.findall(r'c=(-?\d+)', text)]
        model, shared = strongest_model(threads)
        self.hold('order', model == 'sc' or model == 'tso' and not self.sequential, f'step {step}: {model}', times=int(shared))
        if not self.sequential:
            self.hold('order-one-node', model != 'tso', f'step {step} is allowed by x86-TSO, but has no global order', times=int(shared))
        self.hold('locks', sorted(sum(counts, [])) == list(range(3 * len(lists))) and all(c == sorted(c) for c in counts) and
                  turns == [(t + step) % len(lists) for t in range(len(lists))], f'step {step}: counts under the mutex {counts}, turns {turns}')
        self.exercised.update({'no-lost-store': pages, 'clock': 1, 'migrate-once': int(self.moving)})

    def step(self, step, chain, before):
        path = self.path
        if step > len(path) or before != (path[step - 1] if step else '0'):
            self.broken('together', f'step {step} goes on from a state that the job had left, or never had')
            path[:] = (path + ['?'] * step)[:step]
        same = path[step:step + 1] == [chain]
        self.go_back(step + same)
        path[step:] = [chain]
        self.made.setdefault(chain, self.event['t'])
        self.counts['steps'] += 1
        self.steps_in_epoch.append((self.event['t'], step))
        if self.fault:
            self.fault['steps'].append(self.event['t'])
        if self.status and self.status.pop('unproved', False):
            self.restored()

    def go_back(self, step):
        """Only the steps before this one still stand."""
        if lost := self.path[step:]:
            self.counts['steps undone'] += len(lost)
            self.rollbacks.append((self.made.get(lost[0], 1e9), self.event['t']))
            self.undone.update(dict.fromkeys(lost, self.event['t']))
            outside = 'execs' in self.args or 'port' in self.args  # A stop takes no checkpoint while those are in doubt.
            if self.expects('slight') or self.expects('lossless') and not outside:
                self.broken(FAULTS[self.fault['kind']].promise or 'slight-faults', f'{len(lost)} steps were lost')
            for promise, at, what in self.kept:
                if at >= step:
                    self.broken(promise, f'step {at} was done before {what}, but the job went back to step {step}')
            self.kept = [k for k in self.kept if k[1] < step]
            del self.path[step:]

    def restored(self):
        """The guest has made a step in a new epoch, having checked its state first."""
        self.exercised.update(['together', 'right-answer', 'no-panic'])
        self.exercised['confirmed-kept'] += any(k[0] == 'confirmed-kept' for k in self.kept)
        self.exercised['resume'] += self.launches.get(self.in_charge, {}).get('args', [''])[0] == 'resume'
        self.exercised['mirrors'] += self.plan['mode'] in ('ssh', 'batch') and bool(self.kept)
        witness = self.plan['guest'] == 'witness'
        for promise, applies in (('files', witness or 'fuzz' in self.plan['guest']), ('identity', witness), ('forked-child', 'forks' in self.args), ('piped-input', self.args.get('from_stdin') == '1'),
                                 ('adopt', self.plan['adopt']), ('output-pipe', self.plan['pipe']), ('output-file', not self.plan['pipe'])):
            self.exercised[promise] += bool(applies)

    def on_neighbour(self, e):
        self.neighbours_events.append(e['inner'])

    def on_piped(self, e):
        if e['who'] < self.reader:
            self.former_readers[-1] += e['data']
        else:
            self.piped += e['data']

    def on_new_reader(self, e: dict) -> None:
        self.former_readers.append(self.piped)
        self.piped, self.reader = '', e['who']

    def on_heard(self, e):
        self.heard.append(e)

    # The operator's commands.

    def on_launch(self, e):
        self.launches[e['who']] = e
        for option in '--reset-connections', '--rerun-children':
            if option in e['args']:
                self.given.setdefault(option, e['t'])

    def on_in_charge(self, e):
        self.states.append((e['t'], 'launched'))
        self.in_charge, self.stop = e['who'], None
        if e['who'] in self.exits:  # A standby or a rival has ended already.
            self.on_exit(self.exits[e['who']])

    def on_killed(self, e):
        self.killed.add(e['who'])

    def on_superseded(self, e):
        self.superseded.add(e['who'])

    def on_stop(self, e):
        self.stop = e

    def on_signal(self, e):
        self.signals += 1

    def on_finish(self, e):
        self.finishing = True

    def on_status(self, e):
        self.states.append((e['t'], e['state']))
        if e['state'] != 'running':
            return
        if self.status and (self.status['who'], self.status['epoch']) == (e['who'], e['epoch']):
            return
        if self.expects('slight'):
            self.broken(FAULTS[self.fault['kind']].promise or 'slight-faults', 'a slight fault brought a new epoch')
        self.status, self.steps_in_epoch = dict(e, unproved=bool(self.status)), []
        self.counts['epochs'] += 1
        if self.fault and self.fault['kind'] == 'from-copies' and not self.fault.get('salvaged'):
            self.fault['salvaged'], given = True, [a for it in self.launches.values() if it['t'] > self.fault['t'] for a in it['args']]
            self.hold('lost-undo', '--keep-new-files' in given, 'it went on without its undo log, unasked')
            self.hold('from-copies', '--trust-copy' in given or not self.fault.get('emptied'), 'it went on without one of its stores, unasked', times=0)
        self.timed()

    def on_forgot(self, e):
        self.fault.update(forgot=True, emptied=e.get('is_empty'))

    def on_struck(self, e):
        self.struck = e
        self.fault.setdefault('struck', e['t'])
        self.timed()

    def on_standby_killed(self, e):
        self.fault['took_launcher'] = True

    def timed(self):
        if self.struck and 'epoch' in self.struck and self.status['epoch'] > self.struck['epoch']:
            took, self.struck = self.event['t'] - self.struck['t'], None
            if self.fault and self.fault.get('took_launcher'):
                return self.on_took_over(dict(seconds=round(took, 1)))
            for expectation, (promise, limit) in LIMITS.items():
                if self.expects(expectation) and not self.fault.get('halted'):
                    self.hold(promise, took <= limit, f'threads ran again after {took:.1f} s, with a load of {self.fault["load"]} for each core')

    def on_command(self, e):
        if e['status'] is None and not (self.fault and 'stuck' in self.fault['kind']):
            self.broken('no-hang', f'`{e["verb"]}` gave no answer in {e["limit"]} s')
        if e['verb'] == 'checkpoint' and self.fault and self.fault.get('alone'):
            self.hold('two-machines', e['status'] != 0, 'a checkpoint was committed with one machine')
        if e['status'] == 0 and e['verb'] == 'checkpoint':
            self.counts['confirmed checkpoints'] += 1
            # The first step that is read in an epoch may be the old epoch's last.
            done = [step for t, step in self.steps_in_epoch[1:] if t < e['began']]
            if done and e['epochs'] == [self.status['epoch']] * 2:
                self.kept.append(('confirmed-kept', done[-1], f'the checkpoint confirmed at {e["t"]} s'))
            # If the job was still running well after the command was given, a rollback before its answer must make it fail.
            running = [state for t, state in self.states if t < e['began']][-1:] == ['running'] and not any(0 <= t - e['began'] < 4 for t, _ in self.states)
            if running and any(made < e['began'] < undone - 4 for made, undone in self.rollbacks):
                self.broken('confirmed-kept', 'the command succeeded, though steps from before it was given had been undone meanwhile')
        if e['verb'] == 'stacks':
            self.hold('stacks', e['status'] == 0 and '#0' in e['reply'], f'status {e["status"]}: {e["reply"]}')
        if e['status'] == 0 and e['verb'] == 'migrate':
            self.exercised['migrate-once'] += 1

    def on_alone(self, e):
        self.fault['alone'] = True

    def on_released(self, e):
        fault = self.fault
        fault.pop('alone', None)
        if fault['kind'] in ('stuck-store', 'drain-on-stuck-disk'):
            times = [fault['struck']] + [t for t in fault['steps'] if t > fault['struck']] + [e['t']]
            longest = max(b - a for a, b in zip(times, times[1:]))
            self.hold('stalled-disk', longest <= 10, f'threads made no step for {longest:.1f} s', times=0)

    def on_refusal(self, e):
        self.hold(e['promise'], e['status'] not in (0, None) and e.get('names', '') in e['said'] and not e.get('touched'),
                  f'it was not refused properly: status {e["status"]}, {e["said"]!r}' + ', and files were touched' * e.get('touched', False))

    def on_woken(self, e):
        self.hold('one-launcher', e['status'] == 125, f'the old launcher woke, and its status is {e["status"]}')

    def on_old_worker(self, e):
        self.hold('old-threads-stop', e['ticks'] <= 15, f'the old worker computed for {e["ticks"]} ticks in the new epoch\'s first second',
                  times=int(self.fault['threads'][self.fault['node']] > 0))

    def on_left_idle(self, e):
        self.broken('slurm', f'{e["seconds"]} s after its launcher was lost, the job still held its nodes')

    def on_interrupted_adoption(self, e):
        self.hold('adopt', e['steps'] > 0 or 'resume' in e['said'], f'the process does not go on, after {e["said"]!r}')

    def on_exit(self, e):
        who, status, said = e['who'], e['status'], e['said']
        self.exits[who] = e
        if who != self.in_charge or who in self.killed and status != self.wanted() or who in self.superseded:  # It may end before the kill.
            return
        if self.stop and status != 125 and not (self.finishing and status == self.wanted()):
            early = self.fault and self.fault['kind'].startswith(('stop-in-resume', 'chaos')) and status == -self.stop['signal']  # A shell shows that as 143 too.
            return self.hold('stop', status == 128 + self.stop['signal'] or early, f'status {status} after signal {self.stop["signal"]}: {said}', times=0)
        if status != 125:
            self.ended = status
            return
        if self.finishing and re.search(r'finished|has ended', said):
            self.broken('finishes', f'it gave 125 for the program\'s status: {said}')
            self.ended = self.wanted()  # So its files and output are judged too.
            return
        self.counts['halts'] += 1
        self.hold('halt', bool(said), 'status 125 with no reason')
        kind = self.fault['kind'] if self.fault else ''
        if self.fault:
            self.fault['halted'] = True
        if '--reset-connections' in said and 'port' in self.args:
            self.exercised['sockets'] += 1
        elif '--rerun-children' in said and 'execs' in self.args:
            self.exercised['exec-child'] += 1
        elif '--output-received' in said and self.plan['pipe'] and self.killed or '--keep-new-files' in said and kind == 'from-copies':
            pass
        elif '--trust-copy' in said and 'cannot rule out a newer' in said and kind == 'from-copies' and self.fault.get('forgot'):
            pass
        elif not self.expects('halt') or self.plan.get('unattended'):
            self.broken('finishes', f'it halted: {said}')

    def wanted(self):
        return int(self.args.get('status', 0))

    # What the job does with nobody there.

    def on_whole(self, e):
        self.hold('returns', e['seconds'] <= 150, f'it had all of its nodes only after {e["seconds"]} s')

    def on_committed(self, e):
        self.hold('keeps-saving', e['seconds'] <= 120, f'it committed no checkpoint for {e["seconds"]} s')
        if done := [step for t, step in self.steps_in_epoch[1:] if t < e['began'] - 1 and e['count'] == 2 and e['seconds'] <= 120]:
            self.counts['confirmed checkpoints'] += 1
            self.kept.append(('confirmed-kept', done[-1], f'the checkpoints committed by {e["t"]} s'))

    def on_adapted(self, e):
        self.hold('learns', e['seconds'] < 60, f'after three failures in a minute, two checkpoints took {e["seconds"]} s')

    def on_waiting(self, e):
        if not any(t > e['t'] - 10 for t in self.fault['steps']):  # It may have gone on with the launcher's own node.
            self.hold('stall-told', 'waiting for' in (e['stall'] or '') and self.fault.get('told'), f'it did not say what it was waiting for: {e["stall"]}')

    def on_took_over(self, e):
        self.hold('default-standby', e['seconds'] <= 90, f'threads ran again after {e["seconds"]} s', times=0)

    def on_drained_slow(self, e):
        self.hold('slow-node', e['name'] in self.fault.get('named', ''), f'{e["name"]} was left out, but not named')
        self.hold('returns', e['seconds'] <= 150, f'a slow node that had recovered was out for {e["seconds"]} s')

    def on_failed_thrice(self, e):
        self.hold('left-out', not e['is_member'], 'a node that had failed three times was used again at once')

    # Faults, and the end.

    def on_fault(self, e):
        self.fault, self.struck = dict(e, steps=[], signals=self.signals), None
        self.counts['faults'] += 1
        self.counts['fault ' + e['kind']] += 1

    def on_settled(self, e):
        self.exercised.update(filter(None, ['finishes', 'no-hang', FAULTS[self.fault['kind']].promise, ALSO.get(self.fault['kind'])]))
        self.exercised['never-stale'] += bool(self.expects('stall') and self.fault['threads'][self.fault['node']])
        if self.fault.get('halted') and self.signals > self.fault['signals']:
            self.signals = -10**6  # A signal is not delivered again by another launcher, so the count is unknown.
        self.fault = None

    def on_gave_up(self, e):
        self.ended = 'given up'
        if e['kind'] == 'hang':
            self.broken('no-hang', f'{e["text"]}; the state is {e["state"] and (e["state"]["state"], e["state"]["stall"])}')
        elif self.expects('lose'):
            self.counts['jobs lost with both copies'] += 1
        else:
            self.broken('halt', f'the job is lost: {e["text"]}')

    def on_stores(self, e):
        self.memory = max(self.memory, e['memory'], int(self.args.get('heap_mb', 16)) << 20)
        self.hold('private', not e['exposed'], f'others can read {e["exposed"]}', times=int(any(e['sizes'])))
        if e['when'] == 'failed' and self.plan['mode'] == 'hosts':
            self.hold('failed-program', any(e['sizes']), 'it said that it keeps the checkpoint, but the stores are empty')
        if self.plan['mode'] in ('ssh', 'batch') and e['when'] == 'running':
            self.hold('key-unseen', not e.get('keys_seen'), f'a key is on a command line: {e.get("keys_seen")}')
        if e['when'] == 'end' and self.ended == self.wanted() and not self.plan['spares'] and not self.fault:
            self.hold('disk-bounded', not any(e['sizes']), f'the stores still hold {e["sizes"]} bytes after the end')
        elif self.plan['guest'] == 'witness':
            self.hold('disk-bounded', max(e['sizes']) <= 6 * self.memory + (16 << 20), f'the stores hold {e["sizes"]} bytes, for a memory of {self.memory}')

    def on_strays(self, e):
        self.hold('no-strays', not e['commands'], f'35 s after the end there are still {e["commands"]}')

    def on_statistics(self, e):
        for name in COUNTED:
            self.counts[name] += e.get(name, 0)
        self.exercised['little-memory'] += bool(e.get('evicted_pages'))
        if e.get('peaks') and '--memory-per-node' in (options := self.plan['options']):
            budget = options[options.index('--memory-per-node') + 1]
            self.hold('memory-budget', max(e['peaks']) <= int(budget.rstrip('M')) << 20, f'the nodes have held {e["peaks"]} bytes, with {budget} each')

    def on_log(self, e):
        told = set(e['words']) & {form for chain in self.made for form in (chain, str(int(chain, 16)))}
        self.hold('no-data-in-logs', not told, f'the log holds the guest\'s values {sorted(told)}')

    def on_harness_error(self, e):
        self.errors.append(e['text'])

    def on_files(self, e):
        self.complete = True
        finished = self.ended == self.wanted() and self.finishing
        if self.ended not in (None, 'given up'):
            self.hold('right-answer', finished, f'it ended with status {self.ended}: {self.exits[self.in_charge]["said"]}')
        self.output(self.piped if self.plan['pipe'] else e['stdout'] or '', finished)
        self.outside()
        self.event = e
        if not finished:
            return
        self.counts['finished'] += 1
        for text in self.former_readers:
            for promise in 'output-pipe', 'output-again':
                self.hold(promise, self.piped.startswith(text), 'the last reader was not given what an earlier one was')
        self.exercised['exit-status'] += self.wanted() != 0
        self.exercised['as-linux'] += 1
        self.exercised['no-root'] += bool(self.plan.get('user'))
        for who, launch in self.launches.items():
            if launch['role'] == 'standby' and who not in self.killed | self.superseded and who > self.in_charge or \
               launch['role'] == 'native' and self.launches[self.in_charge]['args'][0] == 'adopt':
                status = self.exits.get(who, {}).get('status')
                self.hold('adopt' if launch['role'] == 'native' else 'standby', status == self.wanted(), f'the {launch["role"]} process has status {status}')
        if self.plan['guest'] == 'witness':
            self.hold('files', e.get('journal', '').split() == self.path and e.get('latest', '').split() == self.path[-1:], 'the journal is not the steps that stand')
            if 'forks' in self.args:
                self.hold('forked-child', e.get('forked', '').split() == self.path, 'the child\'s file is not the steps that stand')
            if 'execs' in self.args:
                self.hold('exec-child', e.get('children', '').split() == [c for c in self.path if c in self.children], 'the children\'s file is not the steps that stand')
            if self.signals > 0:
                self.hold('signals', self.signals_seen == self.signals, f'{self.signals_seen} signals arrived, of {self.signals}', times=self.signals)

    def output(self, text, finished):
        promise = 'output-pipe' if self.plan['pipe'] else 'output-file'
        if not finished and not self.plan['pipe']:
            return
        *lines, rest = text.split('\n')
        chain = 0
        for step, line in enumerate(lines[:-1] if lines and lines[-1].startswith('END') else lines):
            m = re.fullmatch(r'L (\d+) ([0-9a-f]+) ([0-9a-f]+)', line)
            if not m or int(m[1]) != step or (chain := mix(chain ^ int(m[2], 16))) != int(m[3], 16) or self.path[step:step + 1] not in ([m[3]], []):
                return self.broken(promise, f'line {step} is {line[:80]!r}')
        if finished:
            self.hold(promise, len(lines) == len(self.path) + 1 and lines[-1] == f'END {len(self.path)} {chain:x}' and not rest,
                      f'there are {len(lines)} lines for {len(self.path)} steps, ending in {lines[-1:]} {rest[:40]!r}')

    def outside(self):
        """What cannot be undone must not have been, unless the option had been given."""
        def allowed(option, when):
            return self.given.get(option, 1e9) <= when
        last, seen, self.fault = {}, set(), None
        for e in self.heard:
            (step, chain), self.event = e['line'].split(), e
            earlier = last.get(e['connection'])
            self.hold('sockets', not earlier or int(step) > earlier[0] and self.undone.get(earlier[1], 1e9) > e['t'], f'step {step} was sent on a connection that had heard a step since undone')
            if chain in seen and not allowed('--reset-connections', e['t']) or chain in self.undone and not allowed('--reset-connections', self.undone[chain]):
                self.broken('sockets', f'the job went back past sending step {step}')
            last[e['connection']] = int(step), chain
            seen.add(chain)
        for chain, times in collections.Counter(self.children).items():
            self.hold('exec-child', times == 1 and chain not in self.undone or allowed('--rerun-children', self.undone.get(chain, 1e8)), 'the job went back past the start of a child')


def load(path):
    with open(path) as f:
        return [json.loads(line) for line in f if line.endswith('\n')]


def summarize(judged):
    """Prints the totals of {name: Judge}, and gives the exit status: 1 for a break, 2 if the harness itself failed."""
    exercised, broken, counts = collections.Counter(), collections.Counter(), collections.Counter()
    for name, judge in judged.items():
        exercised.update(judge.exercised)
        counts.update(judge.counts)
        broken.update(p for b in judge.breaks for p in [b['promise']] + b['also'])
        for b in judge.breaks[:3]:
            print(f'BROKEN {b["promise"]} in {name} at {b["t"]} s, after {b["fault"]}: {b["text"]}')
        for error in judge.errors:
            print(f'HARNESS ERROR in {name}: {error}')
    kinds = sum(k.startswith('fault ') for k in counts)
    print(f'\n{len(judged)} trials, {kinds} of {len(FAULTS)} kinds of fault; ' + ', '.join(f'{v} {k}' for k, v in sorted(counts.items()) if not k.startswith(('fault ', 'default '))))
    print('With default options: ' + ', '.join(f'{counts["default " + name]} {name}' for name in sorted(COUNTED)))
    print(f'\n{"promise":21} {"exercised":>10} {"broken":>7}')
    for promise in re.findall(r'^\| `([a-z-]+)` \|.*\|.*\|.*\|$', Path(__file__).with_name('list.md').read_text(), re.M):
        print(f'{promise:21} {exercised[promise] or "-":>10} {broken[promise] if exercised[promise] or broken[promise] else "-":>7}')
    return 1 if broken else 2 if any(j.errors for j in judged.values()) or not judged else 0


if __name__ == '__main__':
    sys.exit(summarize({path: Judge(load(path)) for path in sys.argv[1:]}))
