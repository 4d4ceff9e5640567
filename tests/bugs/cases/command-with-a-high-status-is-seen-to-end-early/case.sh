# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, docs/children.md: "The program hears of a command's end only when it would on Linux".
# Happens: A command that is let finish for a checkpoint ends with a status above 128: 141 from `pipefail` and `head`, or 255 from Perl's `die`. The program
#   reads while `poll` says that it runs, and then takes one pipeful more. Natively it has all the output. Here it has 1 MiB of 2 MB, with status 0.
# Cause: origin/src/process/ran_ahead.rs, `end_command`, holds back only `Exited(..=128)`, though the tracer now knows whether the writer was killed. Read, and the control fits.
# Fix: Go by `due` for a traced command, whatever the status.
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3
needs /usr/bin/python3 perl gzip
seq 900000 | gzip >reads.gz; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, subprocess, sys, time
texts = ["set -o pipefail; gzip -dc reads.gz | head -n 300000", "exec perl -e 'print qq($_\\n) for 1..300000; exit 255'"]
commands = [subprocess.Popen(["bash", "-c", it], stdout=subprocess.PIPE) for it in texts]
got = [len(os.read(it.stdout.fileno(), 1)) for it in commands]
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
for it, count in zip(commands, got):
    while it.poll() is None: count += len(os.read(it.stdout.fileno(), 4096))
    print(it.returncode, count + len(it.stdout.read(1 << 20)))
END
native=$(/usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 60 $job || unsure "it did not end"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(xargs <"$dir/out"), and natively $(echo $native)"
holds "the native answer"
