"""Machines for one trial: processes, network namespaces and disks. It runs inside namespaces of its own (see check)."""
import fcntl, os, shutil, signal, struct, subprocess as sp, time, uuid
from pathlib import Path

ROUTER = '10.94.255.1'

# The machine's /var/tmp is its own disk, and its /tmp is in memory, so that is where its mirror goes.
OWN_DISK = '''exec 3<"$0" 4<"$1"; mount -t tmpfs tmp /tmp && mount --no-canonicalize --bind /proc/self/fd/4 /var/tmp &&
mkdir -p "$0" && mount --no-canonicalize --rbind /proc/self/fd/3 "$0"'''


def sh(*args, **more):
    return sp.run([str(a) for a in args], check=True, **more)


def family(pid):
    """The process and its descendants."""
    found = [pid]
    try:
        for task in os.listdir(f'/proc/{pid}/task'):
            with open(f'/proc/{pid}/task/{task}/children') as f:
                found += [p for child in f.read().split() for p in family(int(child))]
    except OSError:
        pass
    return found


def send(pids, sig):
    for pid in pids:
        try:
            os.kill(pid, sig)
        except ProcessLookupError:
            pass


def stat(pid):
    try:
        with open(f'/proc/{pid}/stat') as f:
            return f.read().rsplit(') ', 1)[1].split()
    except (OSError, IndexError):
        return None


def command_line(pid):
    try:
        with open(f'/proc/{pid}/cmdline', errors='replace') as f:
            return f.read().replace('\0', ' ')
    except OSError:
        return ''


def processes():
    """Every live process of this trial, since it has a pid namespace."""
    return [int(p) for p in os.listdir('/proc') if p.isdigit() and (stat(p) or 'Z')[0] != 'Z']


def cut(pairs):
    """Drops packets between these (from, to) addresses in silence, and no others."""
    rules = ''.join(f'rule add from {a} to {b} pref 100 blackhole\n' for a, b in pairs if a != b)
    sh('ip', '-batch', '-', input=f'rule flush priority 100\n{rules}'.encode())


def both(xs, ys):
    return sorted({pair for a in xs for b in ys for pair in ((a, b), (b, a))})


def make_router():
    sh('ip', '-batch', '-', input=f'link set lo up\naddr add {ROUTER}/32 dev lo\n'.encode())
    with open('/proc/sys/net/ipv4/ip_forward', 'w') as f:  # This is the trial's own network namespace.
        f.write('1')


class Disk:
    """An ext4 in a file, which can fill, stick, or lose what was not synced."""
    all = []

    def __init__(self, path, image):
        self.path, self.image, self.stuck = path, image, False
        path.mkdir()
        with open(image, 'wb') as f:
            f.truncate(3 << 30)
        sh('mkfs.ext4', '-q', '-m0', '-J', 'size=16', '-N', '20000', '-E', 'lazy_itable_init=1,lazy_journal_init=1', image)
        self.mount()
        Disk.all.append(self)

    def mount(self):
        sh('mount', '-o', 'loop,discard,noinit_itable', self.image, self.path)

    def ioctl(self, request, value=0):
        fd = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(fd, request, struct.pack('I', value))
        finally:
            os.close(fd)

    def stick(self):
        self.stuck = True
        self.ioctl(0xC0045877)  # FIFREEZE

    def lose_power(self):
        self.ioctl(0x8004587D, 2)  # EXT4_IOC_SHUTDOWN, without flushing the log

    def boot(self):
        for _ in range(600):
            if sp.run(['umount', self.path], stderr=sp.DEVNULL).returncode == 0:
                return self.mount()
            time.sleep(.1)
        raise RuntimeError(f'{self.path} is still in use')

    def fill(self):
        with open(self.path / 'ballast', 'ab') as f:
            step = 1 << 30
            while step >= 4096:
                try:
                    os.posix_fallocate(f.fileno(), os.fstat(f.fileno()).st_size, step)
                except OSError:
                    step //= 4

    def mend(self):
        if self.stuck:
            self.stuck = False
            try:
                self.ioctl(0xC0045878)  # FITHAW
            except OSError:
                pass
        try:
            os.unlink(self.path / 'ballast')
        except OSError:
            pass


class Drive(Disk):
    """A disk on a block device that can also hang, or spoil what it is given. `server` is built from drive.c."""

    def __init__(self, path: Path, image: Path, server: str) -> None:
        self.door, self.fault, self.server = image.with_suffix('.door'), image.with_suffix('.fault'), None
        self.command = [server, image, self.door, self.fault]
        super().__init__(path, image)

    def mount(self) -> None:
        if not self.server:
            self.door.touch()
            self.server = sp.Popen(self.command)
            while not self.door.stat().st_size:
                assert self.server.poll() is None, 'cannot mount with FUSE'
                time.sleep(.02)
        sh('mount', '-o', 'loop,noinit_itable', self.door, self.path)

    def hang(self) -> None:
        self.stuck = True
        send([self.server.pid], signal.SIGSTOP)

    def spoil(self) -> None:
        self.fault.write_text('garbling')

    def mend(self) -> None:
        send([self.server.pid], signal.SIGCONT)
        self.fault.unlink(missing_ok=True)
        super().mend()


def mount_remote(netfs, server, path):
    """Shows the server's disk as an NFS client would, which hears of a lack of room only at close or fsync."""
    (server.path / 'export').mkdir()
    client = sp.Popen([netfs, server.path / 'export', path])
    while not os.path.ismount(path):
        if client.poll() is not None:
            raise RuntimeError('cannot mount with FUSE')
        time.sleep(.02)
    return client


class Machine:
    """A network namespace behind the router, with its own boot id."""

    def __init__(self, number, folder):
        self.link = f'v{number}'
        self.kill = lambda pids: send(pids, signal.SIGKILL)
        self.ip, self.boot_id = f'10.94.{number}.2', folder / f'boot{number}'
        self.reboot()
        self.holder = sp.Popen(['unshare', '-n', '-m', '--propagation', 'slave', 'sh', '-c',
                                'mount --bind "$0" /proc/sys/kernel/random/boot_id && echo && exec sleep infinity', self.boot_id], stdout=sp.PIPE)
        self.holder.stdout.readline()
        sh('ip', '-batch', '-', input=f'link add v{number} type veth peer name e0 netns {self.holder.pid}\n'
           f'addr add 10.94.{number}.1/24 dev v{number}\nlink set v{number} up\n'.encode())
        sh('nsenter', '-t', self.holder.pid, '-n', 'ip', '-batch', '-',
           input=f'link set lo up\naddr add {self.ip}/24 dev e0\nlink set e0 up\nroute add default via 10.94.{number}.1\n'.encode())

    def limit(self, rate):
        sh('tc', 'qdisc', 'replace', 'dev', self.link, 'root', 'tbf', 'rate', rate or '100gbit', 'burst', '128k' if rate else '16m', 'latency', '50ms')

    def reboot(self):
        self.boot_id.write_text(f'{uuid.uuid4()}\n')

    def hide(self, pids: list[int]) -> None:
        """All machines share the trial's pids. So another's processes, while they last, are covered up in this one's /proc."""
        script = 'for pid; do mount -t tmpfs -o ro,mode=555 elsewhere /proc/$pid || [ ! -e /proc/$pid ] || exit; done'
        sh('nsenter', '-t', self.holder.pid, '-m', 'sh', '-c', script, 'sh', *pids)

    user = []  # A command that drops root, if the trial is an ordinary user's.

    def enter(self, cwd='/'):
        """A command that runs its arguments on this machine, under the same pid."""
        return ['nsenter', '-t', str(self.holder.pid), '-n', '-m', *self.user, 'env', '-C', str(cwd)]


class Node(Machine):
    """A machine with a disk and, unless ssh starts it, a standing daemon."""

    def __init__(self, number, folder, cpus, drive=None):
        super().__init__(number + 1, folder)
        self.number, self.cpus, self.daemon = number, ','.join(map(str, cpus)), None
        self.address = f'{self.ip}:7740'
        places = folder / f'disk{number}', folder / f'disk{number}.img'
        self.disk = Drive(*places, drive) if drive else Disk(*places)
        self.clock = folder / f'clock{number}'
        self.clock.write_bytes(bytes(8))
        self.store, self.backup = self.disk.path / 'store', folder / f'backup{number}'

    def use_own_disk(self, folder):
        self.store.mkdir()
        sh(*self.enter(), 'sh', '-c', OWN_DISK, folder, self.store)

    def is_up(self):
        return self.daemon and self.daemon.poll() is None

    def start(self, binary, key):
        clock = [f'LD_PRELOAD={self.clock.with_name("false_clock.so")}', f'FALSE_CLOCK={self.clock}']
        self.daemon = sp.Popen([*self.enter(), *clock, 'taskset', '-c', self.cpus, binary, 'node', '--listen', self.address, '--key', key, '--store', self.store],
                               stdin=sp.DEVNULL, stdout=sp.DEVNULL, stderr=sp.PIPE)
        for _ in range(1000):
            with open(f'/proc/{self.holder.pid}/net/tcp') as f:
                if ':1E3C 00000000:0000 0A' in f.read() or not self.is_up():
                    return
            time.sleep(.01)

    def set_clock(self, seconds_ahead):
        with open(self.clock, 'r+b') as f:
            f.write(struct.pack('q', seconds_ahead))

    def pids(self):
        return family(self.daemon.pid) if self.is_up() else []

    def down(self):
        self.kill(self.pids())
        if self.daemon:
            self.daemon.wait()

    def wipe(self):
        shutil.rmtree(self.store, ignore_errors=True)

    def back_up(self):
        shutil.rmtree(self.backup, ignore_errors=True)
        sp.run(['cp', '-a', self.store, self.backup], stderr=sp.DEVNULL)

    def restore(self):
        self.wipe()
        sp.run(['cp', '-a', self.backup, self.store])

    def segments(self):
        return [f for f in self.store.glob('*/*-*-*') if f.parent.name != 'drafts']
