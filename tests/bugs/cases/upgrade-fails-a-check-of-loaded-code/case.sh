# Class: lost-job
# Needs: plain use
# Promise: `code-as-linked`: a program's libraries read in memory as in their files. `upgrade`: a stored job opens in every later release, and keeps its allocator.
# Happens: A program checks each loaded object against its file, as a licence check does, and as tests/guests/own_code.c does. An earlier release stops it, and
#   this one resumes it. /proc/tessellate-allocator.so now reads as this release's allocator, while memory has the first one. The check fails, at each `resume`.
# Cause: That name is served from the running binary, and is not in the checkpoint. Seen in the bytes; the code was not read.
#   By the same token, a job that is cut while ld.so maps the allocator, as after an `execve`, may get parts of two builds.
# Fix: Save the allocator's file with the job, as for other libraries. For earlier formats, serve the name from its mapping.
# Control: CONTROL=1 has this release begin the job.
# Found by: a model that tested upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -z "${CONTROL:-}" ] || old=$ts
[ -x "$old" ] || unsure "needs scripts/build-released"
build job
"$old" run --nodes 2 --job-dir "$dir/job.d" -- "$dir/job" "$dir/gate" >out 2>err & job=$!
within 20 grep -q ready err || unsure "the job did not start"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
touch "$dir/gate"
timeout 40 "$ts" resume "$dir/job.d" >>out; status=$?
[ $status != 1 ] || bug "the program's check failed: $(cat out)"
[ $status = 0 ] || unsure "it gave $status"
holds "the check passed"
