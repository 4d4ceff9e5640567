# Class: wrong answer
# Promise: docs/launching.md: after a stop the script starts from its top, and "When it reaches the run that was stopped, that run goes on."
# Shows: `#SBATCH --signal=USR1@600` reaches only the spread runs, and so does the signal here. `make` sees a failure and no signal, so it keeps the half-made
#   target, and the same command ends with status 0 and half an answer. A shell script takes its later steps, and one that reads the run's pipe takes it for whole.
# Control: a run that fails by itself, or whose reader leaves, does not end its script (part of this case).
needs make
build step
spread=("$ts" run --nodes 2 --job-dir "$dir/job" --binary step --)
# stop SIGNAL STATUS RUNS COMMAND...: signals the first of its runs, once they all take checkpoints.
stop() {
  rm -rf ../go "$dir/job"
  env --default-signal "${spread[@]}" "${@:4}" & local script=$!
  within 30 eval '[ "$("$ts" jobs "$dir/job" | grep -c ^running)" = '$3' ]' || unsure "the runs did not start"
  local jobs=("$dir"/job/step-*)
  within 30 eval "$ready" && "$ts" checkpoint "${jobs[0]}" || unsure "no checkpoint"
  kill -"$1" "$("$ts" status --json "${jobs[0]}" | sed -n 's/.*"launcher_pid": \([0-9]*\).*/\1/p')"
  ends 20 $script || bug "the script ran on after one of its runs had stopped"
  [ $status = "$2" ] || bug "status $status after SIG$1"
}
go_on() { touch ../go; "${spread[@]}" "$@" || bug "the same command gave status $?"; }

printf 'answer: a b\n\tcat a b | wc -l >answer\na b:\n\t../step $@\n' >Makefile
ready='[ -s a ]'
stop TERM 143 1 make
go_on make
[ "$(cat answer)" = 120 ] || bug "status 0, and make counted $(cat answer) of 120 lines"
rm a b answer
ready='[ -s a -a -s b ]'
stop TERM 143 2 make -j2
go_on make -j2
[ "$(cat answer)" = 120 ] || bug "status 0, and make -j2 counted $(cat answer) of 120 lines"

ready=:
stop HUP 129 1 bash -c '../step lines; touch finished'
[ ! -e finished ] || bug "the script took its next step"
reader='import subprocess; lines = subprocess.Popen("../step", stdout=-1).stdout.readlines(); print(len(lines), file=open("count", "w"))'
stop TERM 143 1 python3 -c "$reader"
[ ! -e count ] || bug "the script took the end of the pipe for the end of the output"
go_on python3 -c "$reader"
[ "$(cat count)" = 60 ] || bug "the script read $(cat count) of 60 lines"

"$ts" run --nodes 2 --job-dir "$dir/job" --binary seq -- bash -c 'seq x; seq 100000 | head -1; touch finished' && [ -e finished ] || bug "a script was ended without a stop"
holds "each script was ended with its run, and then gave the whole answer"
