"""Faults that kill, replace or stop the launcher. They are methods of trial.py's Trial."""
import os, time
from signal import SIGCONT, SIGHUP, SIGINT, SIGKILL, SIGSTOP, SIGTERM
from cluster import ROUTER, both, cut, family, send


class LauncherFaults:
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
        for rival in rivals:  # The winner may have halted before it was seen to run.
            rival.waiter.join(0 if rival.poll() is None else None)
        winner, loser = sorted(rivals, key=lambda r: (r.pid != self.holder, r.poll() is not None, 'another launcher' in r.said))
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
        self.standby.machine.hide(family(old.pid))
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
        if standby and self.standby.machine is not old.machine:
            self.standby.machine.hide(family(old.pid))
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

    def new_reader(self) -> None:
        """The whole pipeline is given again. If that halts, `resume` is told how little the new reader has."""
        self.received, self.is_reader_new = 0, True
        self.log('new-reader', who=len(self.launchers)); self.run(); self.ensure(steps=2); self.is_reader_new = False

    def stop_and_new_reader(self) -> None:
        self.signal_stop(SIGTERM); self.await_stop(); self.new_reader()

    def kill_and_new_reader(self) -> None:
        asker = self.checkpoint_under_way(); self.kill_launcher(); asker.join(); self.new_reader()

    def refused(self, promise: str, names: str, *more: str) -> None:
        probe = self.launch('run', *self.job_options(), '--', *self.guest, *more, role='probe'); probe.waiter.join(60)
        self.log('refusal', promise=promise, status=probe.poll(), said=probe.said, names=names); probe.kill()

    def other_command(self) -> None:
        self.signal_stop(SIGTERM); self.await_stop(); self.refused('other-command', 'another', 'pages=3'); self.go_on()

    def changed_variable(self) -> None:
        self.signal_stop(SIGTERM); self.await_stop()
        name = f'SAMPLE{len(self.launchers)}'
        os.environ[name] = 'other'; self.refused('all-as-it-was', name)
        os.environ['TESSELLATE_IGNORE'] += f':{name}'; self.run()

    def install(self) -> None:
        for node in self.nodes:
            node.down()
        self.binary = self.newer; self.start_nodes(); self.resume()

    def upgrade(self) -> None:
        self.signal_stop(SIGTERM); self.await_stop(); self.install()

    def upgrade_and_kills(self) -> None:
        """The new launcher is given a little longer each time, so some kills come while it converts the job."""
        self.kill_launcher(); self.install()
        for tries in range(1, 25):
            self.nap(.004 * tries, .012 * tries); self.kill_launcher(); self.resume()
        self.again()

    def changed_input(self):
        self.signal_stop(SIGTERM); self.await_stop()
        was = self.input.stat()
        with open(self.input, 'r+b', buffering=0) as f:
            f.write(b'x')
            probe = self.resume(role='probe'); probe.waiter.join(60)
            self.log('refusal', promise='changed-input', status=probe.poll(), said=probe.said, names=str(self.input))
            probe.kill(); f.seek(0); f.write(b'\0')
        os.utime(self.input, ns=(was.st_atime_ns, was.st_mtime_ns)); self.go_on()
