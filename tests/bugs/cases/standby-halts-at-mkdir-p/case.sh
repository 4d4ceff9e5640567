# Class: broken-promise
# Needs: an ordinary fault
# Promise: `finishes` and `default-standby`: the loss of any one machine ends in a finished job.
# Happens: a regression; 10ef0cda holds. All of the job's files are on the shared file system, as docs/unattended.md asks. After a takeover the program makes its output's
#   directory by an absolute path, with a mkdir for each part, as C programs do. The mkdir of the mount point's parent, which exists, halts the job.
# Cause: `need_of` in crates/origin/src/files/abroad.rs gives Need::Change for every mkdir. `child_may` has the exception for a directory that exists, and the program has not.
#   Read, and confirmed by the message.
# Fix: give the program the same exception.
# Control: the path is relative.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested these fixes and wrote none of them
# Limit: 200
if [ -z "${IS_APART:-}" ]; then
  needs_root; needs unshare
  IS_APART=1 exec unshare --mount bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
# As /mnt/project: the one file system that is shown to be shared. The directories above it are each machine's own.
mkdir "$dir/project" && mount --bind "$dir/project" "$dir/project" && cd "$dir/project" || unsure "no mount"
. "$lib/common/machines.sh"; job_dir=$PWD/job
build results; mv "$dir/results" .; standing 3
on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- ./results "$([ -n "${CONTROL:-}" ] || echo "$PWD/")run/final/answer" >out 2>"$dir/err" & disown
within 30 grep -q waiting "$dir/err" && "$ts" checkpoint "$job_dir" || unsure "no checkpoint: $(cat "$dir/err")"
power_off 9; touch go
within 120 has_ended; cat "$job_dir/standby.log"
grep -q 'nothing shows' "$job_dir/standby.log" && bug "$(grep -m 1 'nothing shows' "$job_dir/standby.log")"
[ "$(note "s['exit_status']")" = 0 ] && [ "$(cat run/final/answer)" = 42 ] || unsure "the job did not finish"
holds "a node finished the job"
