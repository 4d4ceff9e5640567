# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: the undo log is lost, and its spare is damaged. Every `resume` halts, and says neither where the damaged log is nor how to go on.
# Limit: 60
. "$here/steps.sh"
mkdir ../elsewhere; echo old >../elsewhere/file
begin 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end'
said two
kill_launcher
rm -r "$dir"/job/undo-*
spare=$(echo "$XDG_STATE_HOME"/tessellate/undo/*); logs=("$spare"/log-*)
printf XXXX | dd of="${logs[-1]}" bs=1 seek=8 conv=notrunc status=none || unsure "there is no spare"
resume
[ $status = 125 ] && grep -qF "remove $spare and give --keep-new-files" "$dir/resumed" || bug "status $status, and no remedy"
rm -r "$spare"; echo old >../elsewhere/file
resume --keep-new-files
[ "$status $(xargs <../elsewhere/file)" = "0 old new" ] || bug "status $status, after the remedy"
holds "it said how to go on"
