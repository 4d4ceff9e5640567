# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script takes no step past a run that has not finished, but may act on that.
# Happens: A script looks at some status, and its run is refused. It then reads that run's files or makes a marker, or a reader sees the end.
#   The second list has scripts that act on the refusal, and must be let do so, once, if they give --script-checks-status.
# Control: The second list.
# Limit: 400
if [ $$ != 1 ]; then
  needs_root; needs unshare ip perl python3 dash ksh93 zsh make
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
ip link set lo up || unsure "no loopback"
: >"$dir/job"
run="$ts run --nodes 2 --job-dir $dir/job -- perl -e 1"
submit() {
  echo "== $shell: $1"
  rm -rf ./*; echo half >draft; seq 3 >list; printf 'all:\n\t-%s\n\ttouch mark\n' "$run" >Makefile
  printf 'true && true\n%b\n' "${1//RUN/$run}" >"$dir/script"
  env --default-signal PBS_JOBID=7.head PATH="$dir/bin:$PATH" setsid $shell "$dir/script" >"$dir/said" 2>&1 &
  ends 100 $! || bug "$shell: $1: the script did not end"
  cat "$dir/said"
  [ $status != 0 ] || [ -n "${TESSELLATE_SCRIPT_CHECKS_STATUS:-}" ] || bug "$shell: $1: it succeeded"
}
mkdir "$dir/bin"; printf '#!/bin/sh\necho x >>mark\n' >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"; ln -s qsub "$dir/bin/qrerun"
for shell in bash dash ksh93 zsh; do
  for steps in 'RUN; cp draft mark' 'RUN; echo "status $?"; : >mark' 'RUN || true; mkdir mark' 'RUN || date >failed; touch mark' \
    'RUN || RUN; date >mark' 'x=$(RUN); echo "$x" >mark' 'RUN & wait; touch mark' \
    'timeout 60 RUN; touch mark' '(RUN; true) && touch mark' 'RUN; qsub list' \
    'while read s; do RUN </dev/null >$s; touch mark; done <list' 'RUN\ntouch mark\ncat <<END\nx\nEND' 'make -s' \
    'RUN; touch mark; i=0; while [ $i -lt 10 ]; do : >$i; i=$((i + 1)); done' \
    'set -eo pipefail; RUN | cat | perl -e "<>; mkdir q(mark)"' "python3 -c 'import os; os.system(\"RUN\"); open(\"mark\", \"w\")'"; do
    [[ $shell = dash && $steps = *pipefail* ]] && continue
    # It looks at a file for this: see script-that-asks-a-question-makes-its-marker.
    [[ $shell = zsh && $steps = *'<<'* ]] && continue
    submit "$steps"
    [ ! -e mark ] || bug "$shell: $steps: it went on past its run"
  done
  for steps in 'RUN || echo x >>mark' 'RUN; s=$?; date >log; [ $s != 125 ] || echo x >>mark; exit $s' 'RUN; [ -e out ] || qrerun 7' \
    'RUN; grep -q whole draft || qsub "$0"' 'trap "echo x >>mark" EXIT; set -e; RUN; true' \
    'while read s; do RUN </dev/null && break; [ $s != 2 ] || echo x >>mark; done <list'; do
    submit "$steps"
    [ ! -e mark ] || bug "$shell: $steps: it went on past its run"
    TESSELLATE_SCRIPT_CHECKS_STATUS=true submit "$steps"
    [ "$(cat mark)" = x ] || bug "$shell: $steps: it was not let act on the refusal, once"
  done
done
holds "each script acted on its run's end, or went no further"
