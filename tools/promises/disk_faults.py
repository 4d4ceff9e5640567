"""Faults of power and of disks. They are methods of trial.py's Trial."""
import os, shutil, subprocess as sp, time
from collections.abc import Callable
from signal import SIGCONT, SIGKILL, SIGSTOP
from cluster import ROUTER, both, cut, family, send
from recorder import background


class DiskFaults:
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

    def outlive_store(self, is_silent: bool = False) -> None:
        """One disk has failed, and stays so. After a checkpoint, or time to make its copies again, another machine is destroyed."""
        self.confirm() if self.random.random() < .5 and not is_silent else time.sleep(35)
        self.before = self.ensure()
        other = self.random.choice(self.others); other.down(); other.wipe(); self.again()
        self.start_nodes(); self.rejoin(); self.confirm()

    def dead_store_then_loss(self) -> None:
        self.node.disk.lose_power(); self.outlive_store()
        self.before = self.ensure(); self.node.down(); self.node.disk.boot(); self.again()

    def frozen_store_then_loss(self) -> None:
        self.node.disk.stick(); self.outlive_store()

    def fail_at_any_moment(self, fail: Callable[[], None]) -> None:
        """Before a checkpoint, or anywhere in it."""
        if self.random.random() < .3:
            fail(); self.command('checkpoint')
        else:
            asker = self.checkpoint_under_way(); fail(); asker.join()

    def hung_drive_then_loss(self) -> None:
        self.fail_at_any_moment(self.node.disk.hang); self.outlive_store()

    def spoiling_drive_then_loss(self) -> None:
        """Only reading back shows it, so it has the time that is promised for that."""
        self.fail_at_any_moment(self.node.disk.spoil); self.confirm(); self.outlive_store(is_silent=True)

    def full_drive_then_loss(self) -> None:
        self.fail_at_any_moment(self.node.disk.fill); self.outlive_store()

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
            self.node.down(); spoil = self.random.choice([self.node.wipe, self.node.restore]); spoil()
            self.log('forgot', is_empty=spoil == self.node.wipe); self.start_nodes()
        (self.cwd / 'latest.new').unlink(missing_ok=True)
        self.salvaging = True; self.resume('--from-copies'); self.again(); self.salvaging = False
