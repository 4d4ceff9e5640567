# Class: lost-job
# Needs: an ordinary fault
# Limit: 240
# Promise: `finishes`, and the stated limit: the program may have `ulimit -Hn` descriptors, less a quarter.
# Happens: With `ulimit -n 1024`, a program has 600 files open and locked. A node is killed. The rollback opens each file again, and cannot close it without
#   releasing the lock, so it runs out of descriptors.
# Control: The files are not locked.
needs python3; build open-buckets
ulimit -n 1024 || unsure "needs 1,024 descriptors"
how=locked; [ -z "${CONTROL:-}" ] || how=named
mkdir ../gates
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/open-buckets" 600 $how >../out 2>>../err & job=$!
within 90 grep -q '^opened' ../err || unsure "the files were not opened: $(tail -n 1 ../err)"
checkpoint || bug "no checkpoint"
touch ../gates/go
within 90 grep -q '^written' ../err || unsure "nothing was written"
kill -9 "$(worker 1)"
has_recovered() { gone $job || [ "$(status "s['state'], s['recoveries']")" = "running 1" ]; }
within 90 has_recovered || unsure "no recovery"
count_locks() {
  python3 -c 'import fcntl
def is_locked(name: str) -> bool:
    try:
        with open(name, "r+") as file:
            return bool(fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB))
    except OSError:
        return True
print(sum(is_locked(f"bucket{it}") for it in range(600)))'
}
gone $job || [ -n "${CONTROL:-}" ] || [ "$(count_locks)" = 600 ] || bug "only $(count_locks) of the files are locked"
touch ../gates/end
ends 90 $job || unsure "the job did not end"
[ $status = 0 ] && [ "$(cat ../out)" = 10200 ] || bug "status $status: $(tail -n 1 ../err)"
holds "the job went on, with its locks"
