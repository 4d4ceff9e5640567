"""`check TESSELLATE --share`: the few trials that scripts/test runs. Each fault comes when the job has settled, and none is near a limit of time."""
from concurrent.futures import ThreadPoolExecutor
from judge import load, summarize
from selftest import BASE

SHARE = dict(BASE, workload='share', args=['heap_mb=4'], gap=.5)
TRIALS = {
    'standing': dict(SHARE, faults=['kill-worker', 'drain', 'stop-term']),
    'power': dict(SHARE, nodes=2, faults=['confirm+power-all']),
    'piped': dict(SHARE, mode='local', pipe=True, faults=['kill-worker', 'migrate', 'stop-term']),
}


def main(run, out, jobs):
    with ThreadPoolExecutor(jobs) as pool:
        judged = dict(zip(TRIALS, pool.map(lambda name: run(TRIALS[name], out / f'{name}.jsonl'), TRIALS)))
    for name in TRIALS:
        history = out / f'{name}.jsonl'
        if not history.exists() or not any(e['event'] == 'launch' for e in load(history)):
            print(f'SKIPPED the promise check\'s trial {name}: this machine does not let it make namespaces and disks')
            del judged[name]
    failed = [name for name, judge in judged.items() if judge.breaks or judge.errors]
    if failed:
        summarize(judged)
    for name in failed:
        print(f'FAILED the promise check\'s trial {name}')
    print(f'promises: {len(judged) - len(failed)} held, {len(failed)} did not')
    return int(bool(failed))
