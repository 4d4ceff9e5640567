"""The operator of one trial. It runs the job, mends and resumes it when it halts, and writes what it sees to the history. It judges nothing."""
import array, json, os, random, re, shutil, signal, socket, subprocess as sp, threading, time
from cluster import ROUTER, Disk, Drive, Machine, Node, command_line, cut, family, make_router, mount_remote, processes, send, sh

NOBODY = 65534
HANG_S = 100  # This long without a step or a new epoch, while nothing is broken, ends the trial.


class Over(Exception):
    pass


def background(target, *args):
    thread = threading.Thread(target=target, args=args, daemon=True)
    thread.start()
    return thread


class Recorder:
    is_reader_new = False

    def __init__(self, plan, binary, guests, folder, history):
        self.plan, self.binary, self.folder, self.random = plan, binary, folder, random.Random(plan['seed'])
        self.newer, self.binary = binary, plan.get('older', binary)
        self.history, self.lock, self.began = open(history, 'w', buffering=1), threading.Lock(), time.monotonic()
        self.log('plan', **plan)
        self.launchers, self.launcher, self.standby, self.native, self.services = [], None, None, None, []
        self.state, self.steps, self.received, self.options, self.moved = None, 0, 0, [], time.monotonic()
        self.is_kept = False  # Whether a launcher has said that it keeps a failed program's checkpoint.
        self.mode, self.size, cpus, per = plan['mode'], plan['nodes'], plan['cpus'], plan['cores']
        self.neighbour, self.before_adoption = None, None
        make_router()
        shutil.copy(f'{guests}/false_clock.so', folder)
        netfs, drive = f'{guests}/netfs', {'hung-drive-then-loss', 'spoiling-drive-then-loss'} & set(plan['faults']) and f'{guests}/drive'
        if plan.get('user'):
            Machine.user = ['setpriv', f'--reuid={NOBODY}', f'--regid={NOBODY}', '--clear-groups']
        if plan.get('user') or plan.get('unattended') or self.mode == 'batch':  # These may not see where they are now.
            (folder / 'bin').mkdir()
            binary = self.binary = shutil.copy(binary, folder / 'bin')
            guests = os.path.dirname(shutil.copy(f'{guests}/{plan["guest"]}', folder / 'bin'))
        count = 0 if self.mode == 'local' else self.size + plan['spares']
        self.nodes = [Node(i, folder, [cpus[(i * per + j) % len(cpus)] for j in range(per)], drive) for i in range(count)]
        for node in self.nodes * bool(plan.get('link')):
            node.limit(plan['link'])
        self.front = self.nodes[0] if plan['near'] and self.nodes else Machine(100, folder)
        self.fronts = [self.front, Machine(101, folder)]  # A standby may wait on either.
        if drive and plan['adopt']:  # FUSE would refuse the adoption, and a real drive has none. The loop devices keep theirs.
            for node in self.nodes:
                sh('nsenter', '-t', self.front.holder.pid, '-m', 'umount', '--lazy', node.disk.door)
        self.disk = Disk(folder / 'front', folder / 'front.img')
        self.job_disk = Disk(folder / 'jobs', folder / 'jobs.img') if plan['apart'] else self.disk
        self.addresses = sorted({m.ip for m in self.nodes + self.fronts})
        self.job, self.cwd, self.out = self.job_disk.path / 'jobs' / 'job', self.disk.path / 'work', self.disk.path / 'output' / 'out'
        self.key, self.input, self.stop = folder / 'key', folder / 'data' / 'input', folder / 'control' / 'stop'
        for d in self.job.parent, self.cwd, self.out.parent, self.input.parent, self.stop.parent:
            d.mkdir()
        if plan.get('netfs'):
            self.server, self.cwd = Disk(folder / 'server', folder / 'server.img'), folder / 'remote'
            self.cwd.mkdir()
            self.services.append(mount_remote(netfs, self.server, self.cwd))
        os.environ['XDG_STATE_HOME'] = str(self.disk.path / 'state')
        os.environ['TESSELLATE_IGNORE'] = 'control/stop'
        os.environ.update({'TESSELLATE_KEEP_FROM': '0'} if plan.get('keeps_all') else {})
        self.input.write_bytes(array.array('Q', (i * 0x10001 for i in range(1 << 17))).tobytes())
        self.numbers = self.input.with_name('numbers')
        self.numbers.write_bytes(array.array('Q', range(100000)).tobytes())
        if plan['guest'] == 'fsfuzz':
            for t in range(plan['threads']):
                (self.cwd / f'd{t}/old').mkdir(parents=True)
                for i in range(200):
                    (self.cwd / f'd{t}/old/o{i}').write_bytes(bytes([i]) * 100)
        self.out.touch()
        if plan.get('neighbour'):
            self.out.with_name('other').touch()
        sh(binary, 'keygen', self.key, capture_output=True)
        if Machine.user:
            sh('chown', f'{NOBODY}:{NOBODY}', folder)
            sh('chown', '-R', f'{NOBODY}:{NOBODY}', *(it for it in folder.iterdir() if it.suffix != '.door'))
        for disk in Disk.all:
            sh('sync', '-f', disk.path)
        self.guest = [f'{guests}/{plan["guest"]}', str(self.stop), str(plan['threads']), str(self.input), *plan['args']]
        self.record, self.salvaging, self.holder = [], False, None
        if plan['etcd']:
            url = f'http://{ROUTER}:2379'
            self.services.append(sp.Popen(['etcd', '--data-dir', folder / 'etcd', '--listen-client-urls', url, '--advertise-client-urls', url],
                                         stdout=sp.DEVNULL, stderr=sp.DEVNULL))
            self.record = ['--record', f'etcd://{ROUTER}:2379/job']
            time.sleep(3)
        if self.mode == 'ssh':
            (folder / 'hosts').write_text(''.join(f'{n.ip}\n' for n in self.nodes))
            cases = ''.join(f'{n.ip}) set -- ' + ' '.join(f"'{a}'" for a in n.enter()) + f' taskset -c {n.cpus} sh -c "$command";;\n' for n in self.nodes)
            (folder / 'ssh').write_text(f'#!/bin/sh\nwhile :; do case $1 in 10.94.*) break;; esac; shift; done\nhost=$1; shift; command="$*"\ncase $host in\n{cases}esac\nexec "$@"\n')
            (folder / 'ssh').chmod(0o755)
        self.start_nodes()
        background(self.serve, socket.create_server((ROUTER, 7000)))
        background(self.watch)

    def now(self):
        return round(time.monotonic() - self.began, 3)

    def log(self, event, **fields):
        with self.lock:
            self.history.write(json.dumps(dict(t=self.now(), event=event, **fields), default=str) + '\n')

    # What comes back from the job.

    def read_errors(self, pipe, who):
        for line in pipe:
            line = line.decode(errors='replace').rstrip('\n')
            self.log('stderr', who=who, line=line)
            self.note_line(line, who)

    def note_line(self, line, who):
        if line.startswith('P '):
            self.steps, self.moved = self.steps + 1, time.monotonic()
        elif line.startswith('tessellate') and isinstance(who, int):
            self.launchers[who].said = line
            self.is_kept |= line.startswith('tessellate: the program has failed')
            if line.startswith('tessellate: adopted'):
                self.before_adoption = self.received  # No more comes until a checkpoint.

    def read_output(self, pipe, who):
        while data := os.read(pipe.fileno(), 1 << 16):
            self.received += len(data)
            self.log('piped', who=who, data=data.decode('latin-1'))

    def serve(self, listener):
        def echo(connection, number):
            try:
                for line in connection.makefile('rb'):
                    self.log('heard', connection=number, line=line.decode('latin-1'))
                    connection.sendall(line)
            except OSError:
                pass
        for number in range(1 << 30):
            background(echo, listener.accept()[0], number)

    def watch(self):
        seen = None
        while True:
            launcher, asked = self.launcher, self.now()
            try:
                state = json.loads(sp.run([*Machine.user, self.binary, 'status', self.job, '--json'], capture_output=True, timeout=3).stdout)
                self.holder = state['state'] == 'running' and state['launcher_pid']
                state = dict(state, asked=asked) if launcher and state['launcher_pid'] == launcher.pid else None
            except (ValueError, sp.TimeoutExpired):
                state = None
            if state and (key := (launcher.who, state['epoch'], state['state'])) != seen:
                seen, self.moved = key, time.monotonic()
                self.log('status', who=launcher.who, epoch=state['epoch'], state=state['state'], nodes=len(state['nodes']), checkpoints=state['checkpoints_committed'])
            self.state = state
            time.sleep(.15)

    # What the operator does.

    def start_nodes(self):
        for node in self.nodes:
            if self.mode == 'hosts' and not node.is_up():
                node.start(self.binary, self.key)
                background(self.read_errors, node.daemon.stderr, f'node{node.number}')

    def where(self):
        if self.mode == 'local':
            return ['--nodes', self.size, '--cores-per-node', self.plan['cores']]
        if self.mode == 'ssh':
            return ['--hostfile', self.folder / 'hosts', '--ssh', self.folder / 'ssh']
        spares = ','.join(n.address for n in self.nodes[self.size:])
        return ['--hosts', ','.join(n.address for n in self.nodes[:self.size]), '--key', self.key] + (['--spare', spares] if spares else [])

    def stdio(self, role, verb):
        stdin, stdout = sp.DEVNULL, sp.DEVNULL
        if 'from_stdin=1' in self.guest and not self.launchers:
            stdin, feed = os.pipe()
            background(open(feed, 'wb').write, self.numbers.read_bytes())
        if 'from_stdin=2' in self.guest and verb == 'run':
            stdin = open(self.numbers)
        if role != 'probe':
            mode = 'ab' if role in ('standby', 'rival') or self.random.random() < .5 else 'wb'
            stdout = sp.PIPE if self.plan['pipe'] else open(self.out, mode)
        return dict(stdin=stdin, stdout=stdout, stderr=sp.PIPE)

    def spawn(self, command, role, args, machine=None):
        who, stdio = len(self.launchers), self.stdio(role, args[0])
        process = sp.Popen([*(machine or self.front).enter(self.cwd), *map(str, command)], start_new_session=True, **stdio)
        process.who, process.said, process.machine = who, '', machine or self.front
        self.launchers.append(process)
        self.log('launch', who=who, role=role, args=args, emptied=getattr(stdio['stdout'], 'mode', '') == 'wb')
        readers = [background(self.read_errors, process.stderr, who)] + ([background(self.read_output, process.stdout, who)] if process.stdout else [])

        def wait():
            status = process.wait()
            for reader in readers:
                reader.join(3)
            self.log('exit', who=who, status=status, said=process.said)
        process.waiter = background(wait)
        return process

    def launch(self, *args, role='main', machine=None):
        process = self.spawn([self.binary, *args], role, args, machine)
        if role == 'main':
            self.promote(process)
        return process

    def promote(self, process):
        self.launcher, self.front, self.state, self.moved = process, process.machine, None, time.monotonic()
        self.log('in-charge', who=process.who)

    def job_options(self):
        stats = self.folder / 'control' / f'stats{len(self.launchers)}'
        log = [] if self.plan['default'] and not self.plan.get('is_logged') else ['--log', stats.with_name('log')]
        return [*self.where(), '--job-dir', self.job, *self.record, *self.plan['options'], *self.options, *log, '--stats', stats]

    def run(self):
        self.launch('run', *self.job_options(), '--', *self.guest)

    def resume(self, *more, role='main', machine=None):
        stats = self.folder / 'control' / f'stats{len(self.launchers)}'
        return self.launch('resume', self.job, *self.where(), *self.options, *more, '--stats', stats, role=role, machine=machine)

    def go_on(self):
        """By the same command where that is allowed, and otherwise by `resume`."""
        rerun = not self.plan['pipe'] and not self.native and 'older' not in self.plan and not self.stop.exists() and self.random.random() < .6
        self.run() if rerun else self.resume()

    def adopt(self):
        self.native = self.native or self.spawn(self.guest, 'native', self.guest)
        time.sleep(self.random.uniform(.3, 1.5))
        self.promote(self.launch('adopt', self.native.pid, *self.job_options(), role='probe'))

    def command(self, verb, *args, limit=90):
        began, before = self.now(), self.state
        try:
            done = sp.run([*Machine.user, self.binary, verb, self.job, *map(str, args)], stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=limit)
            status, reply = done.returncode, done.stdout.strip()
        except sp.TimeoutExpired:
            status, reply = None, ''
        after = self.fresh_state()
        self.log('command', verb=verb, args=args, began=began, status=status, reply=reply, limit=limit,
                 epochs=[s and s['epoch'] for s in (before, after)])
        return status, reply

    def fresh_state(self):
        asked = self.now()
        while self.now() < asked + 4 and self.alive():
            if (state := self.state) and state['asked'] >= asked:
                return state
            time.sleep(.02)

    def alive(self):
        return self.launcher.poll() is None

    def running(self, after=-1):
        state = self.state
        return state and state['state'] == 'running' and state['epoch'] > after and state

    def wait(self, condition, what):
        """Gives None if the launcher ends first."""
        began = self.moved = time.monotonic()
        while self.alive():
            if value := condition():
                return value
            if time.monotonic() - self.moved > HANG_S or time.monotonic() - began > 3 * HANG_S:
                self.give_up('hang', f'awaiting {what}')
            time.sleep(.02)

    def give_up(self, kind, text):
        self.log('gave-up', kind=kind, text=text, state=self.state)
        if kind == 'hang' and shutil.which('gdb'):
            for pid in processes():
                if os.path.realpath(f'/proc/{pid}/exe') == os.path.realpath(self.binary):
                    stacks = sp.run(['timeout', '-s9', '20', 'gdb', '-q', '-batch', '-p', str(pid), '-ex', 'thread apply all bt 20'], capture_output=True, text=True)
                    self.log('stacks', pid=pid, text=stacks.stdout)
        raise Over

    def mend(self):
        cut([])
        for disk in Disk.all:
            disk.mend()
        self.start_nodes()

    def ensure(self, after=-1, steps=0):
        """Waits until threads run in an epoch later than `after`, and have made so many steps. After a halt, it mends everything and resumes."""
        for _ in range(5):
            state = self.wait(lambda: self.running(after), 'a running epoch')
            mark = self.steps
            if state and self.wait(lambda: self.steps >= mark + steps and self.running(after), 'a step'):
                return self.state or state
            self.launcher.waiter.join()
            if self.launcher.returncode != 125:
                raise Over
            said, after = self.launcher.said, -1
            if self.stop.exists() and re.search(r'finished|has ended', said):
                raise Over
            self.dismiss_standby()
            self.mend()
            self.follow_advice()
        self.give_up('lost', self.launcher.said or said)

    def follow_advice(self):
        said, more = self.launcher.said, []
        self.options += [o for o in ('--reset-connections', '--rerun-children') if o in said and o not in self.options]
        more += self.record if 'record in etcd' in said else []
        more += ['--output-received', self.received] if '--output-received' in said or self.is_reader_new else []
        more += ['--output-before-adoption', self.before_adoption] if '--output-received' in said and self.native else []
        more += ['--keep-new-files'] if '--keep-new-files' in said and str(self.cwd) not in said else []
        more += ['--trust-copy'] if '--trust-copy' in said and 'cannot rule out a newer' in said and self.salvaging else []
        self.resume(*more, *(['--from-copies'] if not (self.job / 'record').exists() and self.salvaging else []))

    def dismiss_standby(self):
        if self.standby:
            self.log('killed', who=self.standby.who)
            self.standby.kill()
            self.standby.waiter.join()
            self.standby = None

    def kill_launcher(self):
        self.dismiss_standby()
        self.log('killed', who=self.launcher.who)
        self.launcher.kill()
        self.launcher.waiter.join()
        if self.launcher.returncode not in (-9, 125):
            raise Over

    def confirm(self):
        """Asks for a checkpoint until one is committed."""
        began = time.monotonic()
        while True:
            self.ensure(steps=2)
            if self.command('checkpoint')[0] == 0:
                return
            if time.monotonic() - began > HANG_S and self.alive():
                self.give_up('hang', 'no checkpoint can be taken')
            self.rejoin()

    def members(self, state):
        return [n for member in state['nodes'] for n in self.nodes if member['address'].startswith(n.ip + ':')]

    def rejoin(self):
        for node in self.nodes or range(self.size):
            state = self.fresh_state() and self.ensure() or self.ensure()
            if len(state['nodes']) >= self.size:
                return
            if self.mode == 'ssh':
                return self.stop_and_go_on(signal.SIGTERM)
            if node not in self.members(state):
                self.command('join', *([node.address] if self.nodes else []))

    def signal_stop(self, sig, group=False):
        self.dismiss_standby()
        self.log('stop', who=self.launcher.who, signal=int(sig))
        send(family(self.launcher.pid) if group else [self.launcher.pid], sig)

    def await_stop(self):
        self.wait(lambda: False, 'the exit after a signal')
        self.launcher.waiter.join()
        if self.launcher.returncode not in (125, 129, 130, 143):
            raise Over

    def stop_and_go_on(self, sig, group=False):
        self.signal_stop(sig, group)
        self.await_stop()
        self.go_on()

    def survey(self, when):
        """Notes the stores' sizes, and any checkpoint's file that others could read."""
        sizes, exposed = [], []
        for top in [n.store for n in self.nodes] + [self.job]:
            total = 0
            for folder, _, names in os.walk(top):
                for path in (os.path.join(folder, n) for n in names if re.match(r'\d+-\d+-', n)):
                    try:
                        total += os.stat(path).st_size
                        if os.stat(path).st_mode & 0o044 and os.stat(top).st_mode & 0o011:
                            exposed.append(path)
                    except OSError:
                        pass
            sizes.append(total)
        exposed += [p for p in (self.job, self.key) if p.exists() and p.stat().st_mode & 0o077]
        keys_seen = [line for line in map(command_line, processes()) if re.search('[0-9a-f]{64}', line)]
        self.log('stores', when=when, sizes=sizes, exposed=exposed, keys_seen=keys_seen, memory=sum(n['guest_bytes'] for n in (self.state or {}).get('nodes', [])))

    def contents(self, prefix=''):
        return {name: path.read_text('latin-1') for name in ('journal', 'latest', 'forked', 'children') if (path := self.cwd / (prefix + name)).exists()}

    def conclude(self):
        """Notes what the job has left behind."""
        if self.neighbour:
            self.neighbour.conclude()
        for process in self.launcher, self.standby, self.native:
            if process and not self.alive():
                process.waiter.join(1 if self.launcher.returncode == 125 else 40)
        if not self.alive():
            self.launcher.waiter.join()
            mine = {1, os.getpid(), *(p.pid for p in self.services + self.launchers + [d.server for d in Disk.all if isinstance(d, Drive)] + [m.holder for m in self.nodes + self.fronts] + [n.daemon for n in self.nodes if n.daemon])}
            for _ in range(175):
                strays = [p for p in processes() if p not in mine]
                time.sleep(.2)
                if not (strays := [p for p in strays if p in processes()]):
                    break
            self.log('strays', commands=[command_line(p) for p in strays])
            if self.launcher.returncode and self.is_kept:
                self.survey('failed')
                Recorder.command(self, 'remove')  # An unattended job has ended too, so its owner may do this.
            self.survey('end')
        for path in self.stop.parent.glob('stats*'):
            if text := path.read_text():
                stats = json.loads(text)
                self.log('statistics', peaks=[n['peak_guest_bytes'] for n in stats['nodes']], placements=len(stats['placements']), **{k: v for k, v in stats.items() if isinstance(v, int)})
        if (log := self.stop.with_name('log')).exists():
            for line in re.findall(r'^\{.*"loaded".*\}$', log.read_text(), re.M):
                self.log('statistics', **{k: v for k, v in json.loads(line).items() if k in ('kept_bytes', 'copy_bytes')})
            self.log('log', words=sorted(set(re.findall(r'[0-9a-f]{12,}', log.read_text()))))
        self.log('files', stdout=None if self.plan['pipe'] or not self.out.exists() else self.out.read_text('latin-1'), **self.contents())
