# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`, `same-command`: after the loss of the launcher, the same command goes on if all that the job saw is as it was.
# Happens: A program reads and removes in/1, and a checkpoint is committed. Then it changes that directory again, or a child or a recovery does. Its launcher is killed.
#   The same command is refused, with "had read and removed in/1, and its directory has changed since", though nobody else has touched it.
# Control: It is refused if a script has staged the directory again without in/1, however soon (part of this case).
. "$here/turns.sh"
options=--rerun-children
# start STEP...
start() {
  rm -rf in "$dir/job" ../signs/*; mkdir in; echo 1 >in/1; echo 2 >in/2
  begin "load in/1" "rm in/1" "meet a" "load in/2" "$@" "meet b" print
  save_at a; pass a; at b
}
goes_on() {
  kill_launcher; pass a b; run; succeeds
  [ "$(cat "$dir/out")" = 3 ] || bug "it gave $(cat "$dir/out")"
}
start "rm in/2"; goes_on
start "rm in/2" "rmdir in"; goes_on
start "sh echo >in/note"; goes_on
start "rm in/2"; rm ../signs/a; kill_worker
within 30 test -e in/2 || unsure "the input did not come back"
goes_on
start "rm in/2"; kill_launcher; sleep .05; echo 2 >in/2; pass b; run
is_refused "had read and removed"
holds "it went on unless another had changed the directory"
