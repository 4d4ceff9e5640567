"""A second job in the first one's working directory. Its events are wrapped in the history, and judged as a history of their own."""
import json, subprocess as sp, threading
from signal import SIGKILL
from cluster import Machine, send

PREFIX = 'other-'


class Neighbour:
    def __init__(self, first):
        self.first, self.job, self.out = first, first.job.with_name('other'), first.out.with_name('other')
        args, options = ['heap_mb=2', f'prefix={PREFIX}'], ['--placement', 'spread', '--checkpoint-every', '2s']
        self.log('plan', **dict(first.plan, args=args, options=options, threads=2, cores=1, pipe=False))
        command = ['run', '--nodes', '2', '--cores-per-node', '1', '--job-dir', self.job, *options, '--', *first.guest[:2], '2', first.input, *args]
        self.process = sp.Popen([*first.fronts[1].enter(first.cwd), first.binary, *command], stdin=sp.DEVNULL, stdout=open(self.out, 'wb'), stderr=sp.PIPE)
        self.log('launch', who=0, role='main', args=command)
        self.log('in-charge', who=0)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def log(self, event, **fields):
        self.first.log('neighbour', inner=dict(t=self.first.now(), event=event, **fields))

    def read(self):
        said = ''
        for line in self.process.stderr:
            line = line.decode(errors='replace').rstrip('\n')
            said = line if line.startswith('tessellate') else said
            self.log('stderr', who=0, line=line)
        if self.first.stop.exists():
            self.log('finish')
        self.log('exit', who=0, status=self.process.wait(), said=said)

    def ask(self, verb, *args):
        return sp.run([*Machine.user, self.first.binary, verb, self.job, *args], capture_output=True, timeout=90)

    def strike(self):
        """Kills a worker, so that both jobs may put their files back at once."""
        if self.ask('checkpoint').returncode == 0 and (nodes := json.loads(self.ask('status', '--json').stdout)['nodes']):
            send(nodes[-1]['pids'][-1:], SIGKILL)

    def conclude(self):
        self.first.stop.touch()
        self.reader.join(100)
        if self.reader.is_alive():
            self.log('gave-up', kind='hang', text='awaiting the end', state=None)
        self.log('files', stdout=self.out.read_text('latin-1'), **self.first.contents(PREFIX))
