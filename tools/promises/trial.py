#!/usr/bin/env python3
"""trial.py PLAN TESSELLATE GUESTS FOLDER HISTORY: one job and its faults. Only `check` starts it, inside new namespaces."""
import json, os, subprocess as sp, sys, time, traceback
from functools import partial
from pathlib import Path
from signal import SIG_DFL, SIGCONT, SIGHUP, SIGINT, SIGKILL, SIGSTOP, SIGTERM, signal
from cluster import ROUTER, Disk, both, cut, family, send, sh, stat
from disk_faults import DiskFaults
from launcher_faults import LauncherFaults
from neighbour import Neighbour
from node_faults import NodeFaults
from recorder import Over, Recorder, background
from slurm import UnderSlurm
from unattended import Unattended


class Trial(Recorder, NodeFaults, LauncherFaults, DiskFaults):
    """Each fault is a method, with `_` for the `-` and `_and_` for the `+` in its name. It strikes self.node, whose processes are self.pids."""

    def strike(self, kind):
        self.before = state = self.fresh_state() and self.ensure() or self.ensure()
        busy = [i for i, n in enumerate(state['nodes']) if n['threads']]
        self.index = self.random.choice(busy if busy and self.random.random() < .5 else range(len(state['nodes'])))
        members = self.members(state)
        if kind in ('isolate', 'deaf', 'mute', 'short-cut', 'edge-cut', 'power-node', 'launcher-one', 'stop+cut') and members[self.index] is self.front:
            self.index = (self.index + 1) % len(members)
        self.node, self.pids = members[self.index] if members else None, state['nodes'][self.index]['pids']
        self.others = [m for m in members if m is not self.node]
        self.log('fault', kind=kind, node=self.index, epoch=state['epoch'], threads=[len(n['threads']) for n in state['nodes']], load=round(os.getloadavg()[0] / os.cpu_count(), 2))
        getattr(self, kind.replace('-', '_').replace('+', '_and_'))()

    def nap(self, low, high):
        time.sleep(self.random.uniform(low, high))

    def again(self):
        self.log('struck', epoch=self.before['epoch'])
        return self.ensure(after=self.before['epoch'])

    def cut_off(self, machines, from_services=True):
        cut(both([m.ip for m in machines], self.addresses + [ROUTER] * from_services))

    def other_pids(self):
        return self.random.choice([n['pids'] for i, n in enumerate(self.before['nodes']) if i != self.index])

    def kill_some_worker(self):
        self.before = self.fresh_state() and self.ensure() or self.ensure()
        send(self.random.choice(self.before['nodes'])['pids'][-1:], SIGKILL)

    def hold(self, watch=None):
        """Leaves a silent fault in place until the job goes on, and then measures the old worker's user time."""
        self.log('struck', epoch=self.before['epoch'])
        end = time.monotonic() + 45
        while time.monotonic() < end and self.alive() and not self.running(self.before['epoch']):
            time.sleep(.05)
        if watch and self.running(self.before['epoch']) and (first := stat(watch)):
            time.sleep(1)
            self.log('old-worker', ticks=int((stat(watch) or first)[11]) - int(first[11]))
        self.nap(0, 1)
        self.log('released')

    def checkpoint_under_way(self):
        asker = background(self.command, 'checkpoint')
        time.sleep(self.random.choice([.005, .01, .02, .04, .08, .15, .3]) * self.random.uniform(.7, 1.4))
        return asker

    # Maintenance.

    def drain(self):
        if self.command('drain', self.index)[0] == 0 and self.node:
            self.node.down(); self.node.wipe()

    def drain_then_kill(self):
        self.drain(); self.kill_some_worker(); self.again()

    def drain_and_kill(self):
        drainer = background(self.drain); self.nap(0, .4); send(family(self.other_pids()[0])[1:], SIGKILL); drainer.join()

    def join_and_kill(self):
        self.drain(); self.start_nodes(); before = self.ensure()
        joiner = background(self.command, 'join', *([self.node.address] if self.node else []))
        self.nap(0, .4); send(family(self.random.choice(before['nodes'])['pids'][0])[1:], SIGKILL); joiner.join()

    def migrate(self):
        threads = [t for n in self.before['nodes'] for t in n['threads']]
        for _ in range(10):
            self.command('migrate', self.random.choice(threads), self.random.randrange(len(self.before['nodes'])))

    def stacks(self) -> None:
        for _ in range(5):
            self.command('stacks'); self.nap(0, 1)

    def drain_on_stuck_disk(self):
        drainer = background(self.command, 'drain', self.index); self.nap(0, .05); self.random.choice(self.others + [self.node]).disk.stick()
        self.log('struck'); self.nap(14, 20); self.log('released'); self.mend(); drainer.join()

    # Many faults at once.

    def chaos(self, destroy=False):
        """Strikes at random, without waiting for the job. Then everything is mended."""
        rng, paused, askers, stopping, known = self.random, [], [], None, self.before
        self.dismiss_standby()
        for _ in range(rng.randrange(5, 16)):
            time.sleep(rng.choice([0, .02, .05, .1, .2, .4, .4, 1, 1, 3, 9]) * rng.uniform(.7, 1.3))
            if not self.alive():
                self.launcher.waiter.join()
                if self.launcher.returncode not in (125, 143, -SIGTERM):
                    raise Over
                self.follow_advice() if self.launcher.returncode == 125 else self.go_on()
            known = self.state if self.state and self.state['nodes'] else known
            node = rng.choice(self.nodes) if self.nodes else None
            pids = node.pids() if self.mode == 'hosts' else family(rng.choice(known['nodes'])['pids'][0])
            acts = 'worker worker node pause wake checkpoint checkpoint launcher stop'.split()
            acts += 'cut pair mend mend'.split() * bool(node) + 'drain join'.split() * (self.mode != 'ssh') + 'stick fill restart power'.split() * (self.mode == 'hosts')
            act = rng.choice(acts + ['destroy'] * 3 * destroy)
            self.log('act', act=act, node=node and node.number, pids=pids)
            if act in ('worker', 'node'):
                send(pids[act == 'worker':], SIGKILL)
            elif act == 'pause':
                paused += pids[rng.random() < .3:]; send(paused, SIGSTOP)
            elif act == 'wake':
                send(paused, SIGCONT); paused = []
            elif act in ('checkpoint', 'drain', 'join'):
                args = {'checkpoint': [], 'drain': [rng.randrange(len(known['nodes']))], 'join': [node.address] if node else []}[act]
                askers.append(background(partial(self.command, act, *args, limit=240)))
            elif act == 'launcher':
                self.log('killed', who=self.launcher.who); self.launcher.kill(); self.launcher.waiter.join(); self.go_on()
            elif act == 'stop':
                stopping = self.launcher; self.signal_stop(SIGTERM)
            elif act in ('cut', 'pair'):
                cut(both([node.ip], self.addresses if act == 'cut' else [rng.choice(self.addresses)]))
            elif act == 'mend':
                self.mend()
            elif act in ('stick', 'fill'):
                node.disk.mend(); getattr(node.disk, act)()
            else:
                node.disk.mend()
                if act == 'power':
                    send(pids, SIGSTOP); node.disk.lose_power()
                node.down()
                if act == 'power' and node is not self.front:
                    node.reboot()
                node.disk.boot() if act == 'power' else node.wipe() if act == 'destroy' else None
                destroy &= act != 'destroy'
                self.start_nodes()
        self.nap(0, 3); send(paused, SIGCONT); self.mend(); self.log('released')
        if stopping is self.launcher or not self.alive() and self.launcher.returncode != 125:
            self.wait(lambda: False, 'the exit after a signal'); self.launcher.waiter.join()
            if self.launcher.returncode != 125:
                self.go_on()
        self.ensure(steps=2)
        for asker in askers:
            asker.join()

    def chaos_and_destroy(self):
        self.chaos(destroy=True)

    def failed_adoption(self):
        """Ctrl-C comes while the process is being adopted. If that stops the adoption, the process must go on by itself."""
        self.native = self.spawn(self.guest, 'native', self.guest); time.sleep(.5)
        probe = self.launch('adopt', self.native.pid, *self.job_options(), role='probe')
        self.nap(.02, .25); probe.send_signal(SIGINT); probe.waiter.join(60)
        time.sleep(.3); mark = self.steps; time.sleep(2)
        self.log('interrupted-adoption', status=probe.poll(), said=probe.said, steps=self.steps - mark)
        if self.steps == mark:
            self.before_adoption = self.received
            return self.resume()
        sp.run([*self.front.user, self.binary, 'remove', self.job], capture_output=True); self.adopt()

    def play(self):
        plan = self.plan
        (self.failed_adoption if self.random.random() < .5 else self.adopt)() if plan['adopt'] else self.run()
        if plan.get('neighbour') and not self.neighbour:
            self.neighbour = Neighbour(self)
        self.ensure(steps=1)
        if not plan['early']:
            self.confirm()
        for node in self.nodes:
            node.back_up()
        for kind in plan['faults']:
            self.nap(.1, plan['gap'])
            if self.neighbour:
                self.neighbour.strike()
            self.strike(kind)
            self.mend(); self.ensure(steps=2); self.rejoin(); self.confirm(); self.log('settled'); self.survey('running')
            if self.now() > plan['seconds']:
                break
        if last := plan['at_exit']:
            self.before = self.ensure(); self.pids = self.random.choice(self.before['nodes'])['pids']
        self.stop.touch(); self.log('finish')
        self.nap(0, self.random.choice([.03, .08, .25]))
        if last and self.alive():
            self.log('fault', kind=f'{last}-at-exit', epoch=self.before['epoch'], threads=[0], node=0)
            if last == 'launcher':
                self.kill_launcher(); self.resume()
            elif last == 'power':
                self.power_launcher()
            elif last == 'pause':
                self.long_pause()
            elif last == 'stop':
                self.stop_and_go_on(SIGTERM)
            else:
                send(self.pids[-1:] if last == 'worker' else self.pids, SIGKILL)
        while True:
            self.wait(lambda: False, 'the end'); self.ensure()


class BatchTrial(UnderSlurm, Trial):
    pass


def leave():
    for disk in Disk.all:
        if disk.stuck:
            disk.mend()
    os._exit(0)  # That ends the pid namespace, and all that is in it.


def main(plan, binary, guests, folder, history):
    background(lambda: (os.read(0, 1), leave()))  # Standard input ends when `check` does.
    for sig in SIGHUP, SIGINT:  # Under `nohup`, or in a script's background, the jobs would inherit them ignored.
        signal(sig, SIG_DFL)
    sh('mount', '-t', 'tmpfs', '-o', 'size=6G', 'trial', folder)
    sh('mount', '--make-rshared', folder)
    plan = json.loads(plan)
    kind = BatchTrial if plan['mode'] == 'batch' else Trial
    trial = (type('UnattendedTrial', (Unattended, kind), {}) if plan.get('unattended') else kind)(plan, binary, guests, Path(folder), history)
    try:
        try:
            trial.play()
        except Over:
            pass
        trial.mend()
        trial.conclude()
    except Exception:
        trial.log('harness-error', text=traceback.format_exc())


try:
    main(*sys.argv[1:])
except Exception:
    traceback.print_exc()
leave()
