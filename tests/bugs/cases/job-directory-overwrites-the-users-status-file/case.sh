# Class: lost-data
# Needs: plain use
# Promise: `no-data-loss`. `remove`: it never touches the program's files. A --job-dir may be one in which the user keeps other things
# Happens: --job-dir names a folder of results that has the user's own status.json. The job should be refused, or leave it alone.
#   `run` replaces it without a word, and `remove` deletes it. The same goes for `seal` and `live.json`, and `remove` deletes any `standby.log`.
# Cause: launcher/src/control.rs:59 renames its note over whatever has the name, and JobDir::clear goes by names alone. Only read.
# Fix: JobDir::claim refuses a directory that is no job's, but has one of our names.
# Control: the file is called summary.json.
# Repeats: 3 of 3 runs; the control 0 of 3
here=$lib/common build halves
file=results/status.json; [ -z "${CONTROL:-}" ] || file=results/summary.json
mkdir results; echo '{"samples passed": 41}' >$file; touch "$dir/gate"
"$ts" run --nodes 2 --job-dir results -- "$dir/halves" results/out "$dir/gate" >/dev/null 2>"$dir/err"; status=$?
[ $status = 0 ] || grep -q status.json "$dir/err" || unsure "status $status: $(cat "$dir/err")"
grep -rq 'samples passed' results && holds "the user's file is kept"
bug "status $status, and the user's $file is overwritten"
