# Class: lost job
# Promise: docs/files-and-failures.md: without the undo log `resume` halts, and goes on with `--keep-new-files`.
# Shows: the job changes an older file, and a rollback undoes that. Then its undo log is lost. The halt must not claim a change, and the user's word must give the right answer.
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkdir ../elsewhere; echo old >../elsewhere/file
begin 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end'
said two; rm ../go; kill -9 "$(worker 1)"
is_undone() { [ "$(status "s['state'], s['recoveries']") $(cat ../elsewhere/file)" = "running 1 old" ] && ! ls "$XDG_STATE_HOME"/tessellate/undo/*; }
within 30 is_undone || unsure "there was no rollback"
kill_launcher; rm -r "$dir"/job/undo-*; touch ../go
on_word
[ "$status $(xargs <../elsewhere/file)" = "0 old new" ] || bug "status $status, and the file has" $(cat ../elsewhere/file)
holds "it halted, and went on when told to"
