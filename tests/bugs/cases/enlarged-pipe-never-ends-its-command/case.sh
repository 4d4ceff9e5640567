# Class: hang
# Needs: plain use
# Promise: `no-hang`, `child-input`: a command that is let finish early costs the program nothing.
# Happens: REGRESSION. The program starts `seq 100000` (589 kB), works past a checkpoint, makes the pipe 1 MiB with F_SETPIPE_SZ, waits for the command and
#   then reads. That works natively and at 10ef0cda. Now the `wait` never returns, with no word.
# Cause: streams/src/feed.rs `bytes_ahead` takes a quarter of the guest's pipe for its native size, also once the guest has set that itself. So the command
#   stays ahead, and origin/src/process/ran_ahead.rs `tell_end_when_due` has no limit when `surely_waits_for_room`. Only read.
# Fix: Keep the native size in the feed, let F_SETPIPE_SZ change it, and answer F_GETPIPE_SZ from it (that now says 262144 for 65536).
# Control: No checkpoint.
# Repeats: 3 of 3 runs; the control 0 of 3. 10ef0cda holds.
needs /usr/bin/python3
mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import fcntl, os, select, subprocess, sys, time
p = subprocess.Popen(["seq", "100000"], stdout=subprocess.PIPE)
select.select([p.stdout], [], [])
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
fcntl.fcntl(p.stdout, 1031, 1 << 20)
print(p.wait(), len(p.stdout.read()))
END
native=$(timeout 20 /usr/bin/python3 "$dir/tools/p.py" /) || unsure "it fails natively"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
[ -n "${CONTROL:-}" ] || within 30 checkpoint || unsure "no checkpoint"
touch "$dir/go"; ends 25 $job || bug "it waits for ever for a command whose output fits its pipe"
[ "$status $(cat "$dir/out")" = "0 $native" ] || bug "status $status with $(cat "$dir/out"), and natively $native"
holds "the native answer"
