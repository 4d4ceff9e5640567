# Class: lost data
# Promise: docs/failures.md: "The program's status is given only once its files are on disk."
# Shows: As `late-write-error-of-a-child-is-unheard`, but another process syncs the file system first, and so is told of the error. Each kind of job should halt.
# Limit: 90
needs_root; needs mkfs.ext4 unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../childs-output-on-a-failed-disk-is-confirmed build parent
# try NAME OPTION...
try() {
  mkdir "$dir/$1" && cd "$dir/$1" && mkdir pool disk && mount -t tmpfs -o size=8M pool pool && truncate -s 128M pool/image &&
    mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 64 pool/image && mount -o loop pool/image disk && cd disk || unsure "cannot mount a loop device"
  touch out; sync -f .
  "$ts" run --nodes 2 "${@:2}" -- "$dir/parent" 'seq 2000000 >out; touch ../waiting; until [ -e ../go ]; do sleep .1; done' &
  within 30 test -e ../waiting || unsure "the job did not start"
  sync -f . && unsure "no write failed"
  touch ../go
  ends 50 $! || unsure "the job did not end"
  [ $status = 125 ] || bug "status $status for the job that is $1, and the child's output is not on the disk"
}
try recorded --job-dir "$dir/job"
try unchecked --job-dir "$dir/other-job" --checkpoint-every never
try unrecorded
holds "each job halted"
