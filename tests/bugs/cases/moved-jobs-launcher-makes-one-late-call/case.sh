# Class: lost data
# Promise: docs/failures.md: "A launcher that wakes after that halts, and changes nothing."
# Shows: a job is below a project's directory, and its launcher is paused as it begins a call. The job's directory is moved away, and a copy is resumed under
#   the old name, and ends. The launcher wakes and makes that one call. Control: with nothing moved (CONTROL=1) the call fails.
# Cause: there the fence leads through a descriptor of the directory, so the successor removes only a copy of the gate (`rollback/src/log/fence.rs`).
# Tried: a way through the name, as before 8856a7e. It stops this call, but lets a colleague send every call astray (`planted-undo-directory-is-used`).
#   Also a successor that finds the moved directory in /proc/PID/fd of the old launcher, and removes its link there. With that this case held. It was given up, since it
#   works only on the same machine, and cannot tell a moved directory from the original of a copy, whose running job would then have its calls fail.
# Limit: 120
needs strace
build job -o "$dir/program"
install -d -m 777 "$dir/project"
job=$dir/project/job
"$ts" run --nodes 2 --checkpoint-every 1000h --job-dir "$job" -- "$dir/program" >/dev/null & first=$!
within 30 test -e started && "$ts" checkpoint "$job" || unsure "no checkpoint"
strace -f -o "$dir/trace" -e trace=mkdirat -e inject=mkdirat:delay_enter=100s -p $first 2>"$dir/tracing" & tracer=$!
within 10 grep -q attached "$dir/tracing" || unsure "needs leave to trace"
touch go
within 20 grep -q scratch "$dir/trace" || unsure "the call was not made"
kill -STOP $first
[ -n "${CONTROL:-}" ] || { mv "$job" "$job.moved"; cp -a "$job.moved" "$job"; }
timeout 40 "$ts" resume "$job" --trust-copy >/dev/null && [ ! -e scratch ] || unsure "it was not resumed"
kill -9 $tracer; kill -CONT $first
ends 30 $first || unsure "the first launcher did not halt"
[ ! -e scratch ] || bug "the old launcher made a directory after the job had ended"
holds "the old launcher changed nothing"
