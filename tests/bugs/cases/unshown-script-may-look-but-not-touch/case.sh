# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished, but may act on that.
# Happens: A script looks at some status, and its run is refused. Its rehearsal needs a guess, so it goes on and makes a marker.
#   The second list has scripts that need a guess too, but act on the refusal, and must be let do so if they give --script-checks-status.
# Control: The second list.
# Limit: 400
. "$here/stopped.sh"; needs dash ksh93 zsh
: >"$dir/job"
printf '#!/bin/sh\necho x >>mark\n' >"$dir/bin/qsub"; printf '#!/bin/sh\nqsub %s\n' "$dir/script" >"$dir/bin/again"
chmod +x "$dir"/bin/{qsub,again}; ln -s qsub "$dir/bin/qrerun"
refuse() {
  echo "== $shell: $1"
  rm -rf ./*; echo 1 >tries; printf 'cd . || exit\n%b\n' "${1//RUN/$run}" >"$dir/script"
  submit >"$dir/said" 2>&1; ends 100 $script || bug "$shell: $1: the script did not end"
  cat "$dir/said"
  [ $status != 0 ] || [ -n "${TESSELLATE_SCRIPT_CHECKS_STATUS:-}" ] || bug "$shell: $1: it succeeded"
}
wrong=
for shell in bash dash ksh93 zsh; do
  for steps in 'RUN; echo "done at $(date)"; touch mark' 'RUN; touch "$(basename /a/mark)"' 'RUN; date >"$(basename /a/mark)"' \
    'RUN; [ -d logs ] || mkdir logs; touch mark' 'RUN; [ -s tries ] && touch mark' 'RUN; grep -q 1 tries && touch mark' \
    'RUN; echo "status $?" >>log; touch mark' 'RUN || date >>log; touch "$(basename /a/mark)"' 'RUN; id=$(qsub tries)' \
    'RUN; touch mark; cp tries copy; test -s copy' 'RUN; cat <<END >mark\nx\nEND' 'RUN; touch mark; while [ ! -e never ]; do :; done' \
    'trap "date >>log; exit 1" TERM USR1; RUN; touch mark' 'note() { date >>log; }\ntrap note USR1\nRUN; touch mark' \
    'for s in a b; do [ -e $s.done ] || SAMPLE=$s RUN; touch mark; done' \
    "python3 -c 'import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]))' RUN; touch mark"; do
    refuse "$steps"
    [ ! -e mark ] && grep -q -e --script-checks-status "$dir/said" || wrong+=" [$shell: $steps]"
  done
  for steps in 'RUN; s=$?; date >>log; n=$(cat tries); if [ $s = 125 ] && [ "$n" -lt 5 ]; then echo 2 >tries; qsub "$0"; fi' \
    'RUN; s=$?; echo "$(date) $s" >>log; cp tries copy; [ -s copy ] && echo x >>mark; exit $s' \
    'RUN || { mkdir "save.$(date +%s)"; echo x >>mark; }; touch done' 'RUN; grep -q whole tries || again' \
    'RUN; case $(echo stopped | cat) in stopped) qrerun 7 ;; esac' 'RUN; [ -e result ] || { echo x >>mark; exit 1; }' \
    'RUN || bad=1; RUN || bad=1; date >"$(basename /a/log)"; echo x >>mark; exit ${bad:-0}' \
    'RUN || bad=1; RUN || bad=1; [ -z "$bad" ] || echo x >>mark' '(RUN; echo $? >rc.tmp); mv rc.tmp rc; [ "$(cat rc)" = 0 ] || qrerun 7' \
    'for i in $(seq 2); do date >>log; RUN && break; [ $i = 1 ] || echo x >>mark; done'; do
    refuse "$steps"
    [ ! -e mark ] || wrong+=" [$shell: $steps]"
    TESSELLATE_SCRIPT_CHECKS_STATUS=true refuse "$steps"
    [ "$(cat mark)" = x ] || wrong+=" [$shell: ended: $steps]"
  done
done
[ -z "$wrong" ] || bug "$wrong"
holds "each script acted on its run's end, or changed nothing"
