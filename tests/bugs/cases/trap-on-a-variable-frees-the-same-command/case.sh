# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script is ended before any step that is not for the run's sake changes a file.
# Happens: A script has `trap 'touch $name' USR1`, and its next step after the run is `touch $marker`. The run stops, and the marker is made.
#   The next submission skips the run, and gives 0 with 30 of 60 lines. So it is with `>$name` and `>$marker`.
# Cause: guard/trap.rs: a variable may be any word, so every `touch` at the head of a rehearsal is taken for the trap's.
# Control: The trap's name is spelt out.
. "$here/stopped.sh"
name='$name'; [ -z "${CONTROL:-}" ] || name=warned
for step in 'touch ' 'echo >'; do
  first "name=warned; trap '$step$name' USR1"'\nmarker=made; [ -e $marker ] && exit 0\nRUN >out\n'"$step"'$marker'
  again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines, after $step$name"
done
# Nor does a trap free it that could have ended the script.
first 'marker=made; tidy() { rm -f scratch; [ -d . ] || exit; }; trap tidy TERM\n[ -e $marker ] && exit 0\nRUN >out\ntouch $marker'
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines, after a trap with exit"

# A script that is warned itself takes each step of its trap, if it gives --script-checks-status.
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
for action in 'touch $a; touch $b' 'echo >$a; echo >$b' 'mark $a; mark $b' 'for it in $a $b; do touch $it; done'; do
  rm -rf "$dir"/{cwd/*,go,waiting}; [ ! -e "$dir/job" ] || "$ts" remove "$dir/job"
  printf '%s\n' 'mark() { touch $1; }' 'cd . || exit' "a=one b=two; trap '$action' USR1" "$run >out" 'touch $a.done' >"$dir/script"; submit
  within 30 test -d ../waiting && kill -USR1 $script "$(status 's["launcher_pid"]')" && ends 60 $script || unsure "the job did not stop"
  [ -e one ] && [ -e two ] || bug "the trap was cut short: $action"
done
holds "no half of an output, and each trap ran to its end"
