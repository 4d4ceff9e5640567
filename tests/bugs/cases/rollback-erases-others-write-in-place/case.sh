# Class: lost data
# Promise: tests/bugs/README.md: "A restore destroys only what this job wrote"
# Shows: two tasks each fill their own slot of one older file, after the job's checkpoint. The other one syncs. A worker is lost.
#   The other's slot is erased, nothing is set aside, no warning is given, and the status is 0.
# Control: it holds with CONTROL=1, where no worker is lost.
printf '........' >slots; echo old | tee early >late
script='echo A >early; echo A >made; echo one >&2; until [ -e ../go ]; do :; done; echo B 1<>early; echo B 1<>made; echo B >late; printf AAAA 1<>slots; until [ -e ../end ]; do :; done'
"$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script" >/dev/null 2>"$dir/err" & job=$!
within 20 grep -q one "$dir/err" && checkpoint || unsure "no checkpoint"
touch ../go; within 20 grep -q AAAA slots || unsure "the job wrote nothing"
printf QZQZ | dd of=slots bs=4 seek=1 conv=notrunc,fsync status=none
has_recovered() { gone $job || [ "$(status "s['state'], s['recoveries']")" = "running 1" ]; }
[ -n "${CONTROL:-}" ] || { kill -9 "$(worker 1)" && within 30 has_recovered; } || unsure "there was no rollback"
touch ../end; ends 30 $job || unsure "it did not end"
cat "$dir/err"
grep -rq QZQZ . "$dir/job" || bug "status $status, the file is $(cat slots), and the other's bytes are nowhere"
[ "$(find . "$dir/job" -name 'tessellate-set-aside-*' | wc -l)" -le 1 ] || bug "files that the job made or emptied were set aside too"
holds "status $status, and the other's bytes are kept"
