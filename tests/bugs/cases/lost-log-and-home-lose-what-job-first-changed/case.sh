# Class: wrong answer
# Promise: docs/promises.md, `Finishes` and `RightAnswer`.
# Shows: lost-log-loses-what-job-first-changed, when the spare of the undo log is lost too, as it is with a machine that has its own home directory.
# Cause: the old content is in those two places alone. No checkpoint can foresee which files the job will touch.
# Tried: the spare. The nodes' stores could hold a third copy, but they take only whole checkpoints. One beside the user's files would show to the job's children.
#   To halt whenever both are lost would stop every job that has lost its machine, though few have changed an older file. A missing spare looks the same in either case.
# Limit: 60
. "$here/steps.sh"
mkdir ../elsewhere; echo old >../elsewhere/file
begin 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end'
said two
kill_launcher
rm -rf "$dir"/job/undo-* "$XDG_STATE_HOME"/tessellate/undo
resume
[ "$status $(xargs <../elsewhere/file)" = "0 old new" ] || bug "status $status, and the file has" $(cat ../elsewhere/file)
holds "the change was undone"
