# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `files`: files that the job made or wrote return to the checkpoint. `only-time`: a restart never costs the right answer.
# Happens: A job writes to a data disk. Its launcher is killed, as by a reboot, and `resume` runs before that disk is mounted again. It should halt.
#   1. The job had made data/project/out after its checkpoint. The rollback finds no such name, and takes it for undone. The disk is mounted a little
#      later, the program appends its line again, and the status is 0.
#   2. The checkpoint holds data/out. It is made again in the bare mount point, with no warning, and finished there. The status is 0, and once the disk
#      is mounted, data/out lacks its end.
# Cause: The checkpoint lists the mounts, but `check_parents` (crates/rollback/src/restore/directories.rs:54) asks only about directories that are missing,
#   and then does nothing. A mount point is never missing, and names that only the log has are not asked about. Read, and the outcome fits.
# Fix: Before any change, halt if a name of the plan is below a mount point that has gone, and say which. The log must note a mount that came after the cut.
#   By reading, a job with no checkpoint has the same gap, and discards its log too.
# Control: CONTROL=1 leaves the disk mounted.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs_root; needs unshare mkfs.ext4
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$lib/common build steps
attach() { mountpoint -q ../data || mount -o loop ../image ../data || unsure "cannot mount"; }
mkdir ../data; truncate -s 64M ../image; mkfs.ext4 -q ../image; attach; mkdir ../data/project
start_daemons 2
wrong=
# try OUT RIGHT FIRST-STEP: the job takes a checkpoint after that step, then appends "second" to OUT, and is killed.
try() {
  rm -rf "$dir"/{job,go,end,err}
  "$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- \
    "$dir/steps" "$3" "say begun" "await ../go" "append $1 second" "await ../end" "append $1 third" >/dev/null 2>"$dir/err" & job=$!
  within 20 grep -qx begun "$dir/err" && checkpoint || unsure "no checkpoint"
  touch ../go; within 20 grep -q second "$1" || unsure "the program did not go on"
  kill -9 $job; wait $job; rm ../go
  [ -n "${CONTROL:-}" ] || within 10 umount ../data || unsure "cannot unmount"
  "$ts" resume "$dir/job" >/dev/null & job=$!
  within 40 eval 'gone $job || checkpoint' || unsure "the job neither went on nor halted"
  [ "$1" = ../data/out ] || attach
  touch ../go ../end; ends 30 $job || unsure "the job did not end"
  attach
  [ $status != 125 ] || { timeout 40 "$ts" resume "$dir/job" >/dev/null; status=$?; }
  [ "$status $(xargs <"$1")" = "0 $2" ] || wrong+=" status $status with '$(xargs <"$1")' for '$2';"
}
try ../data/project/out "second third" "say nothing"
try ../data/out "first second third" "append ../data/out first"
[ -z "$wrong" ] || bug "$wrong"
holds "both outputs are right"
