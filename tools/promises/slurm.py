"""The mode `batch`: a real Slurm, with a slurmd on each machine. The job is a batch script, and with a neighbour it is the first task of an array of two."""
import os, re, shlex, subprocess as sp, threading, time
from signal import SIGKILL, SIGTERM
from types import SimpleNamespace
from cluster import ROUTER, family, processes, send, sh, stat
from recorder import HANG_S, background

SETTINGS = '''ClusterName=promises
SlurmctldHost={host}({router})
SlurmUser=root
AuthInfo=socket={home}/munge,cred_expire=5
StateSaveLocation={home}/state
SlurmctldPidFile={home}/slurmctld.pid
SlurmdSpoolDir={home}/spool-%n
SlurmdPidFile={home}/slurmd-%n.pid
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,batch_sched_delay=0
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=400
ReturnToService=2
MailProg=/bin/true
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
{nodes}
PartitionName=usual Nodes=ALL Default=YES PriorityTier=1 GraceTime=10
PartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF
'''

# It reports its run's status, and so must requeue the job itself. The tasks of an array have the very same command.
SCRIPT = '''#!/bin/bash
#SBATCH --nodes={nodes} --ntasks-per-node=1 --cpus-per-task={cores} --no-kill --requeue --open-mode=append --output={log}
trap 'was_terminated=yes' TERM
# A task is submitted again by itself. The case array-task-submitted-alone-is-refused shows what its bounds would do.
unset SLURM_ARRAY_TASK_COUNT SLURM_ARRAY_TASK_MIN SLURM_ARRAY_TASK_MAX
sh -c 'printf "\\nBEGAN $$ $PPID $SLURMD_NODENAME $SLURM_JOB_ID\\n" >&2; exec "$@"' sh {command} >{out}$SLURM_ARRAY_TASK_ID
status=$?
printf "\\nENDED $status\\n" >&2
if [ $status = 143 ] && [ -z "$was_terminated" ]; then scontrol requeue $SLURM_JOB_ID; fi
exit $status
'''


class Launcher:
    """One that Slurm has started. It stands in for a child process of ours."""

    def __init__(self, who, line):
        _, pid, script, node, self.job_id = line.split()
        self.who, self.pid, self.script, self.node = who, int(pid), int(script), int(node[1:])
        self.returncode, self.said, self.ended = None, '', threading.Event()
        self.waiter = SimpleNamespace(join=self.ended.wait)

    def poll(self):
        return self.returncode

    def kill(self):
        send([self.pid], SIGKILL)


def follow(path, launchers, log, on_line=lambda line, who: None):
    """Turns Slurm's log of one task into events, through all of its launchers."""
    def end(status):
        log('exit', who=last.who, status=status, said=last.said)
        last.returncode = status
        last.ended.set()
    last, text = None, b''
    with open(path, 'rb', buffering=0) as file:
        while True:
            vanished = last and last.poll() is None and (stat(last.script) or 'Z')[0] == 'Z'
            *lines, text = (text + file.read()).split(b'\n')
            for line in (line.decode(errors='replace') for line in lines if line):
                if line.startswith('BEGAN '):
                    last, vanished = Launcher(len(launchers), line), False
                    log('launch', who=last.who, role='main', args=['run'], job_id=last.job_id, node=last.node)
                    launchers.append(last)
                elif line.startswith('ENDED '):
                    end(-SIGKILL if line == 'ENDED 137' else int(line.split()[1]))
                elif last:
                    log('stderr', who=last.who, line=line)
                    last.said = line if line.startswith('tessellate') else last.said
                    on_line(line, last.who)
            if vanished and last.poll() is None:
                end(-SIGKILL)
            time.sleep(.005)


class SecondTask:
    """The array's other task. Its events are wrapped in the history, as those of neighbour.py are."""

    def __init__(self, first):
        self.first, self.launchers = first, []
        self.log('plan', **first.plan)
        background(follow, first.cwd / 'slurm2.out', self.launchers, self.log)

    def log(self, event, **fields):
        self.first.log('neighbour', inner=dict(t=self.first.now(), event=event, **fields))
        if event == 'launch':
            self.log('in-charge', who=fields['who'])

    def strike(self):
        if self.launchers and (last := self.launchers[-1]).poll() is None and self.first.random.random() < .5:
            self.first.slurm('scontrol', 'requeue', f'{self.first.array}_2')
            last.ended.wait(HANG_S)

    def conclude(self):
        self.first.stop.touch(); self.log('finish')
        if not self.first.soon(lambda: not self.first.slurm('squeue', '-h', '-j', f'{self.first.array}_2')):
            self.log('gave-up', kind='hang', text='awaiting the end', state=None)
        self.launchers[-1].ended.wait(5)
        self.log('files', stdout=self.first.out.with_name('out2').read_text('latin-1'), **self.first.contents('2-'))


class UnderSlurm:
    """Takes the place of the recorder's ways of starting nodes and launchers, and adds Slurm's own faults."""
    must_requeue = False

    def slurm(self, *command):
        done = sp.run(list(map(str, command)), cwd=self.cwd, stdin=sp.DEVNULL, capture_output=True, text=True)
        if command[0] not in ('squeue', 'sinfo'):
            self.log('slurm', command=command, said=done.stdout + done.stderr)
        return done.stdout.strip()

    def job_state(self):
        return self.slurm('squeue', '-h', '-o', '%T', '-j', self.task)

    def soon(self, condition, seconds=HANG_S):
        end = time.monotonic() + seconds
        while not (value := condition()) and time.monotonic() < end:
            time.sleep(.1)
        return value

    def start_controller(self):
        home, host = self.folder / 'slurm', os.uname().nodename.split('.')[0]
        home.mkdir()
        cpus = self.plan['cores'] * (1 + self.plan['neighbour'])
        nodes = '\n'.join(f'NodeName=n{n.number} NodeHostname={host} NodeAddr={n.ip} Port={7100 + n.number} CPUs={cpus} RealMemory=2000' for n in self.nodes)
        (home / 'slurm.conf').write_text(SETTINGS.format(host=host, router=ROUTER, home=home, nodes=nodes))
        os.environ.update(SLURM_CONF=str(home / 'slurm.conf'), PATH=os.environ['PATH'] + ':/usr/sbin')
        sh('mungekey', '--keyfile', home / 'key')
        self.services.append(sp.Popen(['munged', '--foreground', '--force', *(f'--{o}={home}/{f}' for o, f in (
            ('key-file', 'key'), ('socket', 'munge'), ('pid-file', 'munge.pid'), ('seed-file', 'seed')))], stdin=sp.DEVNULL, stderr=sp.DEVNULL))
        self.soon((home / 'munge').exists)
        self.controller = sp.Popen(['slurmctld', '-D'], stdin=sp.DEVNULL, stderr=sp.PIPE)
        background(self.read_errors, self.controller.stderr, 'slurmctld')
        for node in self.nodes:
            node.use_own_disk(self.folder)

    def start_nodes(self):
        if not self.services:
            self.start_controller()
        for node in (n for n in self.nodes if not n.is_up()):
            node.daemon = sp.Popen([*node.enter(), 'taskset', '-c', node.cpus, 'slurmd', '-D', '-N', f'n{node.number}'], stdin=sp.DEVNULL, stderr=sp.DEVNULL)

    def run(self):
        """The job's directory is the one that Tessellate chooses, since that is what keeps an array's tasks apart."""
        is_array, script = self.plan['neighbour'], self.folder / 'script'
        command = shlex.join([self.binary, 'run', '--script-checks-status', *self.plan['options'], '--', *self.guest])
        script.write_text(SCRIPT.format(nodes=self.size, cores=self.plan['cores'], log='slurm%a.out' if is_array else 'slurm.out', command=command, out=self.out))
        logs = [self.cwd / name for name in (['slurm1.out', 'slurm2.out'] if is_array else ['slurm.out'])]
        for log in logs:
            log.touch()
        background(follow, logs[0], self.launchers, self.log, self.note_line)
        if not self.soon(lambda: self.slurm('sinfo', '-h', '-N', '-p', 'usual', '-o', '%T').split() == ['idle'] * len(self.nodes)):
            raise RuntimeError('Slurm did not start')
        self.array = self.task = self.slurm('sbatch', '--parsable', *['--array=1-2'] * is_array, script)
        if is_array:
            self.task, self.out, self.neighbour = f'{self.array}_1', self.out.with_name('out1'), SecondTask(self)
        self.await_launcher(0)

    def go_on(self):
        """Submits the script again, unless Slurm has the job in its queue."""
        who = self.launcher.who + 1
        self.soon(lambda: len(self.launchers) > who or self.job_state() in ('', 'PENDING'))
        if len(self.launchers) == who and not self.job_state():
            if self.must_requeue:
                self.give_up('lost', 'Slurm did not requeue it')
            is_array = self.plan['neighbour']
            self.task = self.slurm('sbatch', '--parsable', *['--array=1'] * is_array, self.folder / 'script') + '_1' * is_array
        self.await_launcher(who)

    def resume(self, *more):
        self.go_on()

    def await_launcher(self, who):
        if not self.soon(lambda: len(self.launchers) > who):
            raise RuntimeError('Slurm does not start the job: ' + self.slurm('squeue'))
        launcher = self.launchers[who]
        launcher.machine, self.must_requeue = self.nodes[launcher.node], False
        self.promote(launcher)

        def is_its(job):
            return re.search(rf'"launcher_pid": ?{launcher.pid}\b', sp.run([self.binary, 'status', job, '--json'], capture_output=True, text=True).stdout)
        self.job = self.wait(lambda: next(filter(is_its, self.cwd.glob('.tessellate/*')), None), 'the job\'s directory') or self.job

    def rejoin(self):
        """A lost node comes back only with a new allocation."""
        if len((self.fresh_state() and self.ensure() or self.ensure())['nodes']) < self.size:
            self.slurm_requeue()

    def contents(self, prefix=None):
        return super().contents(prefix or '1-' * self.plan['neighbour'])

    def conclude(self):
        self.services += [SimpleNamespace(pid=pid) for pid in family(self.controller.pid)]
        super().conclude()

    # Slurm's faults. Whatever the signal, the status of a stop is that of SIGTERM.

    def stop_by(self, *command, requeues):
        self.log('stop', who=self.launcher.who, signal=int(SIGTERM))
        self.slurm(*command); self.await_stop(); self.must_requeue = requeues; self.go_on()

    def slurm_requeue(self):
        self.stop_by('scontrol', 'requeue', self.task, requeues=True)

    def slurm_warning(self):
        """As --signal does, this signals the steps and not the script."""
        self.stop_by('scancel', '--signal=USR1', self.task, requeues=True)

    def slurm_cancel(self):
        self.stop_by('scancel', self.task, requeues=False)

    def slurm_time_limit(self):
        self.stop_by('scontrol', 'update', f'JobId={self.task}', 'TimeLimit=1', requeues=False)

    def slurm_preempt(self):
        self.stop_by('sbatch', '--partition=urgent', '--exclusive', f'--nodes={len(self.nodes)}', '--output=/dev/null', '--wrap=true', requeues=True)

    def slurm_requeue_in_checkpoint(self):
        asker = self.checkpoint_under_way(); self.slurm_requeue(); asker.join()

    def slurm_requeue_in_recovery(self):
        send(self.pids[-1:], SIGKILL); self.nap(0, .6); self.slurm_requeue()

    def slurm_launcher_kill(self):
        self.kill_launcher(); self.go_on()

    def lose(self, node):
        """Everything on the machine ends, its disk is wiped, and Slurm is told as its time-out would tell it."""
        network = os.readlink(f'/proc/{node.holder.pid}/ns/net')
        pids = [p for p in processes() if p != node.holder.pid and os.path.realpath(f'/proc/{p}/ns/net').endswith(network)]
        send(pids, SIGKILL); node.daemon.wait()
        sp.run(['find', node.store, '-mindepth', '1', '-delete'])
        self.slurm('scontrol', 'update', f'NodeName=n{node.number}', 'State=DOWN', 'Reason=lost')

    def slurm_node_lost(self):
        self.lose(self.random.choice([m for m in self.members(self.before) if m is not self.front])); self.again()

    def slurm_first_node_lost(self):
        """The job must end or be requeued. If it is neither, the operator requeues it, so that the trial can go on."""
        who = self.launcher.who
        self.log('killed', who=who); self.lose(self.front); self.launcher.waiter.join()
        if not self.soon(lambda: len(self.launchers) > who + 1 or self.job_state() != 'RUNNING', 60):
            self.log('left-idle', seconds=60); self.slurm('scontrol', 'requeue', self.task)
        self.start_nodes(); self.go_on()
