"""Faults that kill, pause or cut off nodes. They are methods of trial.py's Trial."""
import random, socket, subprocess as sp, time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGUSR1
from cluster import ROUTER, both, cut, family, send, sh


class NodeFaults:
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
        self.dismiss_standby()  # It would rightly take over.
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
