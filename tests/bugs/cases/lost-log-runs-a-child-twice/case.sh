# Class: wrong answer
# Promise: docs/promises.md: going back past the start of another program "halts the job, unless you have given `--rerun-children`"
# Shows: after its checkpoint the job runs a command that appends a line outside the working directory. The launcher is lost with its undo log, which is one failure.
#   `resume` only warns, runs the command again, and gives 0.
# Control: it holds with CONTROL=1, where the log is kept.
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkdir ../elsewhere
begin 'say one' 'await ../go' 'sh echo paid >>../elsewhere/file; touch ../running; until [ -e ../end ]; do sleep .1; done'
within 30 test -e ../running || unsure "the commands did not run"
kill_launcher
[ -n "${CONTROL:-}" ] || rm -r "$dir"/job/undo-*
resume
[ "$(xargs <../elsewhere/file)" = paid ] || bug "status $status, and the file has $(xargs <../elsewhere/file)"
holds "the command ran once, and the status is $status"
