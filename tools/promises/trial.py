#!/usr/bin/env python3
"""trial.py PLAN TESSELLATE GUESTS FOLDER HISTORY: one job and its faults. Only `check` starts it, inside new namespaces."""
import json, os, random, shutil, socket, subprocess as sp, sys, time, traceback
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGHUP, SIGINT, SIGKILL, SIGSTOP, SIGTERM, SIGUSR1
from cluster import ROUTER, Disk, both, cut, family, send, sh, stat
from neighbour import Neighbour
from recorder import Over, Recorder, background


class Trial(Recorder):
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

    # Kills.

    def kill_worker(self):
        send(self.pids[-1:], SIGKILL); self.again()

    def kill_daemon(self):
        send(self.pids[:1], SIGKILL); self.again()

    def kill_node(self):
        send(self.pids, SIGKILL); self.again()

    def restart(self, change=lambda: None):
        self.node.down(); change(); self.nap(0, .4); self.start_nodes(); self.again()

    def empty_disk(self):
        self.restart(self.node.wipe)

    def old_disk(self):
        self.restart(self.node.restore)

    def confirm_and_destroy(self):
        self.confirm(); self.before = self.ensure()
        self.node.down(); self.node.wipe(); self.again()

    def kill_in_checkpoint(self):
        asker = self.checkpoint_under_way()
        send(self.random.choice([self.pids, self.pids[-1:]]), SIGKILL); self.again(); asker.join()

    def destroy_in_checkpoint(self):
        asker = self.checkpoint_under_way()
        self.node.down(); self.node.wipe(); self.again(); asker.join()

    def signal_and_kill(self):
        self.log('signal'); send([self.launcher.pid], SIGUSR1); self.nap(0, .2); self.kill_worker()

    def two_workers(self):
        send(self.pids[-1:], SIGKILL); self.nap(0, .45); send(self.other_pids()[-1:], SIGKILL); self.again()

    def two_nodes(self):
        send(self.pids, SIGKILL); self.nap(0, .6); send(self.other_pids(), SIGKILL); time.sleep(2); self.start_nodes(); self.again()

    def kill_in_recovery(self):
        send(self.pids, SIGKILL)
        daemon = self.other_pids()[0]
        for _ in range(3):
            self.nap(.05, .5); send(family(daemon)[1:], SIGKILL)
        self.again()

    def pause_in_recovery(self):
        send(self.pids[-1:], SIGKILL); self.nap(0, .45)
        paused = family(self.other_pids()[0])
        send(paused, SIGSTOP); self.nap(3, 14); send(paused, SIGCONT); self.again()

    def cut_in_recovery(self):
        send(self.pids[-1:], SIGKILL); self.nap(0, .45)
        cut(both([self.random.choice(self.others).ip], self.addresses)); self.nap(3, 14); cut([]); self.again()

    def kill_all(self):
        for node in self.nodes:
            node.down()
        self.nap(0, 1); self.start_nodes(); self.again()

    def one_machine(self):
        """The nodes go one by one, with time for their copies to be made again."""
        while len(members := self.members(self.ensure())) > 1:
            self.confirm(); self.before = self.ensure(); members[-1].down(); members[-1].wipe(); self.again()
        self.log('alone'); self.ensure(steps=2); self.command('checkpoint'); self.log('released')

    # Pauses and the network.

    def pause(self, pids, low, high):
        send(pids, SIGSTOP); self.log('struck'); self.nap(low, high); self.log('released'); send(pids, SIGCONT)

    def sever(self, pairs, low, high):
        cut(pairs); self.log('struck'); self.nap(low, high); self.log('released'); cut([])

    def short_pause(self):
        self.pause(self.pids, .5, 2)

    def short_launcher_pause(self):
        self.pause([self.launcher.pid], .5, 2)

    def short_cut(self):
        self.sever(both([self.node.ip], self.addresses), .5, 2)

    def drop_connections(self):
        sp.run(['nsenter', '-t', str(self.node.holder.pid), '-n', 'ss', '-K', '-t', 'state', 'established', 'not', 'dst', ROUTER], capture_output=True)

    def edge_pause(self):
        self.pause(self.pids, 6, 11); time.sleep(1)

    def edge_cut(self):
        self.sever(both([self.node.ip], self.addresses), 5, 11); time.sleep(3)

    def long_pause(self, part=slice(None)):
        send(self.pids[part], SIGSTOP); self.hold(); send(self.pids[part], SIGCONT)

    def pause_worker(self):
        self.long_pause(slice(-1, None))

    def pause_daemon(self):
        send(self.pids[:1], SIGSTOP); asker = self.checkpoint_under_way(); self.nap(3, 20); send(self.pids[:1], SIGCONT); asker.join()

    def pause_in_checkpoint(self):
        asker = self.checkpoint_under_way(); self.long_pause(); asker.join()

    def pause_all(self):
        pids = family(self.launcher.pid) + [p for n in self.nodes for p in n.pids()]
        self.random.shuffle(pids); self.pause(pids, 9, 16); time.sleep(2)

    def launcher_pause(self):
        self.dismiss_standby(); self.pause([self.launcher.pid], 7, 14); time.sleep(1)

    def isolate(self, pairs=None):
        cut(pairs or both([self.node.ip], self.addresses)); self.hold(watch=self.pids[-1]); cut([])

    def deaf(self):
        self.isolate([(a, self.node.ip) for a in self.addresses])

    def mute(self):
        self.isolate([(self.node.ip, a) for a in self.addresses])

    def pair(self):
        cut(both([self.node.ip], [self.random.choice(self.others).ip])); self.hold(); cut([])

    def launcher_one(self):
        cut(both([self.node.ip], [self.front.ip])); self.hold(); cut([])

    def launcher_cut(self):
        self.sever(both([self.front.ip], self.addresses), 8, 16); time.sleep(3)

    def slow_link(self):
        """The way to one node becomes slow, and drops what does not fit."""
        self.node.limit(self.random.choice(['1mbit', '10mbit'])); asker = self.checkpoint_under_way(); self.nap(2, 12)
        self.node.limit(self.plan.get('link')); asker.join()

    def flap(self):
        for _ in range(8):
            self.sever(both([self.random.choice(self.addresses)], self.addresses), .1, 1.2); self.nap(0, .3)
        time.sleep(3)

    def clock_jump(self):
        for seconds in self.random.sample([-400 * 86400, -3600, -20, 20, 3600, 400 * 86400], 2):
            self.node.set_clock(seconds); self.nap(1, 3); self.command('checkpoint')

    def strangers(self):
        for _ in range(30):
            with socket.create_connection((self.node.ip, 7740), timeout=5) as s:
                try:
                    s.sendall(random.randbytes(self.random.choice([1, 50, 200, 70000])))
                except OSError:
                    pass
        wrong = self.folder / f'wrong-key{self.now()}'
        sh(self.binary, 'keygen', wrong, capture_output=True)
        done = sp.run([self.binary, 'run', '--hosts', self.node.address, '--key', wrong, '--', '/bin/true'], stdin=sp.DEVNULL, capture_output=True, text=True, timeout=90)
        self.log('refusal', promise='strangers', status=done.returncode, said=done.stderr)

    # The launcher.

    def launcher_kill(self):
        self.kill_launcher(); self.nap(0, .3)
        if self.mode == 'local':
            self.size = self.random.choice([2, 3, 4])
        self.go_on(); self.again()

    def launcher_in_checkpoint(self):
        asker = self.checkpoint_under_way(); self.kill_launcher(); asker.join(); self.go_on(); self.again()

    def launcher_in_recovery(self):
        send(self.pids[-1:], SIGKILL); self.nap(0, .6); self.kill_launcher(); self.go_on(); self.again()

    def launcher_twice(self):
        self.kill_launcher(); self.go_on(); self.nap(.02, .5); self.kill_launcher(); self.go_on(); self.again()

    def launcher_storm(self):
        """Some of these kills come while the files are being put back."""
        for _ in range(10):
            self.kill_launcher(); self.go_on(); time.sleep(self.random.uniform(.01, self.random.choice([.06, .15, .4])))
        self.again()

    def launcher_and_node(self):
        self.kill_launcher(); self.node.down(); self.node.wipe(); self.resume(); self.again()

    def second_launcher(self):
        probe = self.resume(role='probe'); probe.waiter.join(60)
        self.log('refusal', promise='one-launcher', status=probe.poll(), said=probe.said)
        self.log('refusal', promise='remove', **dict(zip(('status', 'said'), self.command('remove'))))

    def post_standby(self, machine=None):
        if not self.standby or self.standby.poll() is not None:
            self.standby = self.resume('--standby', role='standby', machine=machine or self.random.choice(self.fronts)); time.sleep(1)

    def await_winner(self, rivals):
        end = time.monotonic() + 60
        while self.holder not in [r.pid for r in rivals] and any(r.poll() is None for r in rivals) and time.monotonic() < end:
            time.sleep(.05)
        winner, loser = sorted(rivals, key=lambda r: (r.pid != self.holder, r.poll() is not None))
        self.promote(winner)
        return loser

    def two_standbys(self):
        self.dismiss_standby(); rivals = [self.resume('--standby', role='standby', machine=m) for m in self.fronts]; time.sleep(1)
        self.kill_launcher(); self.log('struck', epoch=self.before['epoch']); self.standby = self.await_winner(rivals); self.ensure(after=self.before['epoch'])

    def two_resumes(self):
        self.kill_launcher()
        loser = self.await_winner([self.resume(role='rival', machine=self.random.choice(self.fronts)) for _ in range(2)])
        loser.waiter.join(60); self.log('refusal', promise='one-launcher', status=loser.poll(), said=loser.said); loser.kill()

    def standby_cut(self):
        """The launcher lives on, and can still write to the job's files, but reaches neither the record nor other machines."""
        old = self.launcher
        self.dismiss_standby(); self.post_standby(next(m for m in self.fronts if m is not self.front))
        cut(both([self.front.ip], self.addresses + [ROUTER])); self.log('killed', who=old.who); self.promote(self.standby); self.standby = None
        self.again(); self.nap(0, 3); cut([]); old.waiter.join(90)
        self.log('woken', who=old.who, status=old.poll(), said=old.said)

    def standby_kill(self):
        self.post_standby(); standby, self.standby = self.standby, None
        self.kill_launcher(); self.promote(standby); self.again(); self.post_standby()

    def takeover(self, standby=False):
        old = self.launcher
        self.post_standby() if standby else self.dismiss_standby()
        send([old.pid], SIGSTOP); time.sleep(.2)
        if not self.alive():
            return
        self.log('superseded', who=old.who)
        self.promote(self.standby) if standby else self.resume()
        self.standby = None
        if not standby and self.random.random() < .4:
            self.nap(7.5, 16); send([old.pid], SIGCONT)
        self.again(); self.nap(0, 1); send([old.pid], SIGCONT); old.waiter.join(60)
        self.log('woken', who=old.who, status=old.poll(), said=old.said)

    def standby_pause(self):
        self.takeover(standby=True); self.post_standby()

    def record_pause(self):
        self.dismiss_standby(); self.pause([self.services[-1].pid], 2, 20); time.sleep(2)

    # Stops.

    def stop_term(self):
        self.stop_and_go_on(SIGTERM)

    def hang_up(self):
        self.stop_and_go_on(SIGHUP)

    def interrupt(self):
        self.stop_and_go_on(SIGINT)

    def stop_group(self):
        self.stop_and_go_on(SIGTERM, group=True)

    def stop_in_checkpoint(self):
        asker = self.checkpoint_under_way(); self.signal_stop(SIGTERM); self.await_stop(); asker.join(); self.go_on()

    def stop_and_kill(self):
        self.signal_stop(SIGTERM); self.nap(0, .06); send(self.random.choice([self.pids, self.pids[-1:]]), SIGKILL); self.await_stop(); self.start_nodes(); self.go_on()

    def stop_and_pause(self):
        send(self.pids, SIGSTOP); self.signal_stop(SIGTERM); self.await_stop(); send(self.pids, SIGCONT); self.go_on()

    def stop_and_cut(self):
        cut(both([self.node.ip], self.addresses)); self.signal_stop(SIGTERM); self.await_stop(); cut([]); self.go_on()

    def stop_in_recovery(self):
        send(self.pids[-1:], SIGKILL); self.nap(0, .6); self.stop_and_go_on(SIGTERM)

    def stop_then_killed(self):
        self.signal_stop(SIGTERM); self.nap(0, .15)
        self.log('killed', who=self.launcher.who); self.launcher.kill(); self.launcher.waiter.join(); self.go_on()

    def stop_in_resume(self):
        self.stop_and_go_on(SIGTERM); self.nap(.1, .5); self.signal_stop(SIGTERM); self.wait(lambda: False, 'the exit after a signal'); self.launcher.waiter.join(); self.go_on()

    def stop_on_stuck_disk(self):
        self.node.disk.stick(); self.signal_stop(SIGTERM); self.nap(2, 15); self.mend(); self.await_stop(); self.go_on()

    def changed_input(self):
        self.signal_stop(SIGTERM); self.await_stop()
        was = self.input.stat()
        with open(self.input, 'r+b', buffering=0) as f:
            f.write(b'x')
            probe = self.resume(role='probe'); probe.waiter.join(60)
            self.log('refusal', promise='changed-input', status=probe.poll(), said=probe.said, names=str(self.input))
            probe.kill(); f.seek(0); f.write(b'\0')
        os.utime(self.input, ns=(was.st_atime_ns, was.st_mtime_ns)); self.go_on()

    # Disks.

    def power(self, nodes, front):
        """The machines go silent, and their disks lose whatever was not synced."""
        machines = nodes + ([self.front] if front else [])
        disks = [n.disk for n in nodes] + (list({self.disk, self.job_disk}) if front else [])
        self.dismiss_standby()
        pids = (family(self.launcher.pid) if front else []) + [p for n in nodes for p in n.pids()]
        send(pids, SIGSTOP); time.sleep(.02)
        if not self.alive():  # What happens after the exit is as on Linux.
            return send(pids, SIGCONT)
        if front:
            self.log('killed', who=self.launcher.who)
        cut(both([m.ip for m in machines], self.addresses + [ROUTER]))
        for disk in disks:
            disk.lose_power()
        send(pids, SIGKILL)
        for node in nodes:
            node.down()
        if front:
            self.launcher.waiter.join()
        self.log('struck'); self.nap(1, 12 if not front else 2)
        for thing in disks:
            thing.boot()
        for machine in set(machines):
            machine.reboot()
        self.mend()
        if front:
            self.go_on()
        self.ensure(after=self.before['epoch'])

    def power_node(self):
        self.power([self.node], False)

    def power_launcher(self):
        self.power([n for n in self.nodes if n is self.front], True)

    def power_all(self):
        self.power(self.nodes, True)

    def confirm_and_power_all(self):
        self.confirm(); self.power_all()

    def power_in_checkpoint(self):
        self.checkpoint_under_way(); self.power_all()

    def power_in_resume(self):
        self.kill_launcher(); self.go_on(); time.sleep(self.random.uniform(.02, self.random.choice([.08, .3]))); self.power_launcher()

    def power_in_recovery(self):
        send(self.pids[-1:], SIGKILL); self.nap(.3, .6); self.power_launcher()

    def spoil(self, node, decay=False):
        how = 'flip' if decay else self.random.choice(['flip', 'cut', 'zero', 'delete'])
        self.log('damaged', node=node.number, how=how)
        for path in node.segments():
            try:
                was = path.stat(); size = was.st_size
                with open(path, 'r+b') as f:
                    if how == 'flip':
                        for at in range(self.random.randrange(60), size, 100003):
                            f.seek(at); byte = f.read(1) or b'0'; f.seek(at); f.write(bytes([byte[0] ^ 16]))
                    else:
                        {'cut': lambda: f.truncate(size // 2), 'zero': lambda: f.write(bytes(size)), 'delete': path.unlink}[how]()
                if decay:
                    os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
            except OSError:
                pass

    def damage(self):
        self.spoil(self.node); self.kill_some_worker(); self.again()

    def damage_then_loss(self):
        self.spoil(self.node); self.confirm(); self.before = self.ensure()
        other = self.random.choice(self.others); other.down(); other.wipe(); self.again()

    def decay(self):
        """Only scrubbing can find this, and it has half a minute for some tens of MB. Then another node is destroyed."""
        self.spoil(self.node, decay=True); time.sleep(30); self.before = self.ensure()
        other = self.random.choice(self.others); other.down(); other.wipe(); self.again()

    def damage_all_then_confirm(self):
        for node in self.nodes:
            self.spoil(node)
        self.confirm(); self.kill_some_worker(); self.again()

    def damage_all(self):
        for node in self.nodes:
            self.spoil(node)
        self.kill_some_worker(); self.again()

    def damage_ledger(self):
        for path in self.node.store.glob('*/ledger'):
            path.write_bytes(os.urandom(70))
        self.confirm()

    def full_store(self, then=lambda: None):
        for _ in range(2):
            self.node.disk.fill(); self.command('checkpoint')
        self.node.disk.fill(); self.log('struck'); time.sleep(3); self.log('released'); then(); self.mend()

    def full_store_and_kill(self):
        self.full_store(lambda: (self.kill_some_worker(), self.hold()))

    def full_directory(self):
        self.dismiss_standby()
        end = time.monotonic() + self.random.choice([.3, 2, 13])
        while time.monotonic() < end and self.alive():
            self.job_disk.fill(); time.sleep(.05)
        self.mend(); time.sleep(1)

    def quota(self, then=lambda: None):
        """The server of the working directory refuses writes for a while, and says so late."""
        self.dismiss_standby(); asker = self.checkpoint_under_way()
        for i in range(self.random.choice([10, 40, 100])):
            self.server.fill(); time.sleep(.02)
            if i == 5:
                then()
        self.mend(); asker.join(); time.sleep(1)

    def quota_and_kill(self):
        self.quota(lambda: send(self.pids[-1:], SIGKILL)); self.again()

    def stuck_store(self):
        asker = self.checkpoint_under_way(); self.node.disk.stick(); second = background(self.command, 'checkpoint')
        self.log('struck'); self.nap(12, 20); self.log('released'); self.mend(); asker.join(); second.join()

    def stuck_store_and_kill(self):
        self.node.disk.stick(); asker = self.checkpoint_under_way(); self.nap(0, 5); send(self.other_pids()[-1:], SIGKILL); self.hold(); self.mend(); asker.join(); self.again()

    def stuck_directory(self):
        self.dismiss_standby(); self.job_disk.stick(); self.nap(2, 16); self.mend(); time.sleep(1)

    def old_directory(self):
        """A copy of the job's directory takes its place, after the job has gone further. Then the right one is put back."""
        copy, real = self.job.with_name('copy'), self.job.with_name('real')
        sp.run(['cp', '-a', self.job, copy], stderr=sp.DEVNULL); self.confirm(); self.ensure(steps=3); self.kill_launcher(); time.sleep(.5)
        self.job.rename(real); copy.rename(self.job); before = self.contents()
        probe = self.resume(role='probe'); probe.waiter.join(60)
        self.log('refusal', promise='old-directory', status=probe.poll(), said=probe.said, touched=before != self.contents())
        probe.kill(); probe.wait(); shutil.rmtree(self.job); real.rename(self.job); self.go_on(); self.again()

    def from_copies(self):
        self.confirm(); self.kill_launcher(); shutil.rmtree(self.job)
        if self.random.random() < .6:
            self.node.down(); self.random.choice([self.node.wipe, self.node.restore])(); self.start_nodes()
        (self.cwd / 'latest.new').unlink(missing_ok=True)
        self.salvaging = True; self.resume('--from-copies'); self.again(); self.salvaging = False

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
            return self.resume()
        sp.run([*self.front.user, self.binary, 'remove', self.job], capture_output=True); self.adopt()

    def play(self):
        plan = self.plan
        (self.failed_adoption if self.random.random() < .5 else self.adopt)() if plan['adopt'] else self.run()
        if plan.get('neighbour'):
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


def leave():
    for disk in Disk.all:
        if disk.stuck:
            disk.mend()
    os._exit(0)  # That ends the pid namespace, and all that is in it.


def main(plan, binary, guests, folder, history):
    background(lambda: (os.read(0, 1), leave()))  # Standard input ends when `check` does.
    sh('mount', '-t', 'tmpfs', '-o', 'size=6G', 'trial', folder)
    sh('mount', '--make-rshared', folder)
    trial = Trial(json.loads(plan), binary, guests, Path(folder), history)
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
