# Class: lost job
# Promise: docs/launching.md: a requeue goes on if its `PATH` and `LD_LIBRARY_PATH` lead to the same files
# Shows: a batch script builds them from what its machine has. After a requeue they are spelt otherwise, and the job is refused.
# Control: it is refused if a name leads to other bytes, as in a loop over versions, or if the job would miss a tool (part of this case).
for n in 1 2; do
  mkdir v$n; printf '#!/bin/sh\necho tool %s\n' $n >v$n/tool; chmod +x v$n/tool
  echo "int edition = $n;" | cc -shared -fPIC -xc - -o v$n/libedition.so || unsure "cannot build"
done
cp -r v1 copy; mkdir more staged; cp v1/tool more/other; cp v1/libedition.so more/libother.so
here=$here/../rerun-ignores-another-library-path build job -Lv1 -ledition; mv "$dir/job" "$dir/program"
old=("PATH=$PWD/staged:$PWD/v1:$PATH" "LD_LIBRARY_PATH=$PWD/v1" TMPDIR="$PWD/v1" TZ=AAA0 SLURM_JOB_ID=7 ROCR_VISIBLE_DEVICES=0)
command=("$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program")
env "${old[@]}" "${command[@]}" >out 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ "$status" = 143 ] || unsure "the job did not stop"
touch "$dir/gate"

requeue() { env "${old[@]}" SLURM_RESTART_COUNT=1 "$@" "${command[@]}" >"${output:-out}" 2>"$dir/err"; }
refused() { requeue "$@"; [ $? = 125 ] && grep -q "\$${1%%=*}.*tessellate resume" "$dir/err" || bug "$* was not refused: $(cat "$dir/err")"; }
refused "PATH=$PWD/v2:$PWD/v1:$PATH"
refused "LD_LIBRARY_PATH=$PWD/v2"
refused "LD_LIBRARY_PATH=$PWD/v1:$PWD/more"
refused "PATH=$PWD/copy:$PATH" SLURM_JOB_ID=8
output=other refused "PATH=$PWD/copy:$PATH"
rmdir staged; refused "PATH=$PWD/more:$PWD/v1:$PATH"; mkdir staged
requeue "PATH=$PWD/more:$PWD/copy:$PATH:/nowhere" "LD_LIBRARY_PATH=/nowhere:$PWD/copy" TMPDIR="$PWD/v2" ROCR_VISIBLE_DEVICES=1 || bug "status $?: $(cat "$dir/err")"
grep -q 'going on from' "$dir/err" && [ "$(xargs <out)" = "library 1, hour 0 tool 1" ] || bug "it gave $(cat out)"
holds "it went on only with the same files"
