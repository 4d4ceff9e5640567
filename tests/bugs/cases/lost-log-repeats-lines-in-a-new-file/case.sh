# Class: wrong answer
# Promise: docs/promises.md, `RightAnswer`
# Shows: after its checkpoint the job makes a file outside its working directory, and appends to it. The launcher is lost with its undo log, and every store is sound.
#   `resume` only warns, and gives 0 with the line there twice.
# Control: it holds with CONTROL=1, where the log is kept.
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkdir ../results
begin 'say one' 'await ../go' 'append ../results/file line' 'say two' 'await ../end'
said two
kill_launcher
[ -n "${CONTROL:-}" ] || rm -r "$dir"/job/undo-*
resume
[ "$(xargs <../results/file)" = line ] || bug "status $status, and the file has $(xargs <../results/file)"
holds "the line is there once, and the status is $status"
