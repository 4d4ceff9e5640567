# Class: wrong answer
# Promise: docs/promises.md, `Finishes` and `RightAnswer`.
# Shows: after a checkpoint the job first changes a file that was there before it, and then the undo log is lost. The change stays, with only a warning, and is made twice.
#   Where `resume` does notice, it halts: so does `scripts/campaign-faults --seed 9041 --trials 48 --only 46`, over files that the program made before its adoption.
# Cause: the old content is in the undo directory alone. No checkpoint can foresee which files the job will touch.
# Limit: 60
. "$here/steps.sh"
mkdir ../elsewhere; echo old >../elsewhere/file
begin 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end'
said two
kill_launcher
rm -r "$dir"/job/undo-*
resume
[ "$status $(xargs <../elsewhere/file)" = "0 old new" ] || bug "status $status, and the file has" $(cat ../elsewhere/file)
holds "the change was undone"
