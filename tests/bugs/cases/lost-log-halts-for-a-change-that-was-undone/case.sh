# Class: lost job
# Promise: docs/files-and-failures.md: "If the directory is lost, `resume` still restores all that the checkpoint holds"
# Shows: the job changes an older file, and a rollback undoes that. Before it does so again or commits, its undo log is lost. `resume` halts, though nothing is left to undo.
# Cause: a rollback removes the spare, but the stores still have their note of the change (lost-log-and-home-lose-what-job-first-changed).
# Tried: no fix was tried. Some of what a rollback puts back is synced only by the next checkpoint, so to withdraw the note sooner could turn this halt into a wrong answer.
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkdir ../elsewhere; echo old >../elsewhere/file
begin 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end'
said two; rm ../go; kill -9 "$(worker 1)"
is_undone() { [ "$(status "s['state'], s['recoveries']") $(cat ../elsewhere/file)" = "running 1 old" ] && ! ls "$XDG_STATE_HOME"/tessellate/undo/*; }
within 30 is_undone || unsure "there was no rollback"
kill_launcher; rm -r "$dir"/job/undo-*; touch ../go
resume
[ "$status $(xargs <../elsewhere/file)" = "0 old new" ] || bug "status $status, and the file has" $(cat ../elsewhere/file)
holds "it went on"
