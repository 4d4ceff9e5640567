# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: no step of a batch script uses the output of a run that has not finished.
# Happens: A script looks at some status, or is no shell's, but ignores that of its run. The run stops. The next step publishes half
#   of the output, and the one after it removes the input. The last rows are scripts that try again, and must finish if they give --script-checks-status.
# Cause: crates/hosts/src/guard/heed.rs judged a script only by its text.
# Control: The run is not stopped.
# Limit: 400
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl python3
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up || unsure "no loopback"
run="$ts run --nodes 2 --job-dir $dir/job -- perl ../tool"
echo 'open STDOUT, ">$ARGV[0]" if @ARGV; $| = 1; open F, "in"; print scalar <F> for 1..30; mkdir "../waiting";
  select undef, undef, undef, 0.01 for 1..(-e "../slow" ? 300 : 0); print <F>' >../tool
touch ../slow
log=$dir/7.head.OU # As PBS names its own.
# submit SCRIPT
submit() {
  echo "== $1"
  rm -rf ./* "$dir"/{job,waiting}; seq 60 >in
  printf '#!/bin/bash\ntrue && true\n%s\n' "${1//RUN/$run}" >"$dir/script"
  env --default-signal -u TMPDIR PBS_JOBID=7.head setsid bash "$dir/script" >"$log" 2>&1 & script=$!
  within 30 test -d ../waiting || unsure "the job did not run"
  [ -n "${CONTROL:-}" ] || kill -USR1 "$(status 's["launcher_pid"]')"
  ends 60 $script || bug "$1: the script did not end"
  cat "$log"
}
is_whole() { seq 60 | cmp -s - out; }
for steps in 'RUN >draft; cp draft out' 'RUN draft; sort -n -o out draft' 'RUN draft; mv draft out' 'RUN draft; echo done' \
  'mkdir a; RUN a/draft; mv a b; cat b/draft >out' 'trap : TERM; RUN draft; (trap "" TERM; cat draft >>out)' \
  'set -o pipefail; RUN | cat >draft; cp draft out' \
  "RUN draft; $ts run -- cp draft out" "python3 -c 'import os, shutil; os.system(\"RUN draft\"); shutil.copy(\"draft\", \"out\")'"; do
  submit "$steps; rm in"
  is_whole && continue
  [ ! -s out ] || bug "$steps: it published $(wc -l <out) of 60 lines"
  grep -q 'stopped at' "$log" || continue
  [ -e in ] || bug "$steps: it removed the input"
  [ $status != 0 ] || bug "$steps: it succeeded"
done
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
for steps in 'until RUN >draft; do sleep .1; done; mv draft out' 'RUN draft 2>>log || { tail log; rm draft; RUN draft; }; cp draft out' \
  'set -o pipefail; until RUN | cat >out; do date >>tries; done' 'lines=$(RUN) || lines=$(RUN); echo "$lines" >out' \
  'RUN out || { tail out; cp out ../saved; RUN out; }' "RUN out || { $ts remove $dir/job; RUN out; }" "RUN out || $ts resume $dir/job"; do
  submit "$steps; rm in"
  [ $status = 0 ] && is_whole && [ ! -e in ] || bug "$steps: status $status, and the retry did not finish"
done
holds "no script used half an output, and each retry finished"
