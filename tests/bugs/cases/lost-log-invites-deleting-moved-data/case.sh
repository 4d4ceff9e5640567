# Class: lost data
# Promise: docs/promises.md, `Finishes`.
# Shows: after a checkpoint the job renames a directory of the user's, moves an input into a new one, and makes a file in an old one. The undo log is lost, and its spare. `resume` lists
#   those directories, and says to remove what the job made. Whoever does so destroys the user's data, and the job then fails.
# Limit: 60
. "$here/steps.sh"
mkdir reads old; echo A >reads/a; echo B >input; echo C >old/c
sleep .1
begin 'say one' 'await ../go' 'mv reads done' 'mkdir new' 'mv input new/input' 'append old/d D' 'say two' 'await ../end'
said two
kill_launcher
rm -r "$dir"/job/undo-* "$XDG_STATE_HOME"/tessellate/undo
resume
[ $status = 125 ] || unsure "it did not ask"
while read -r name was old; do
  case $was in '') rm -r "$name" ;; '(was') mv -T "$name" "${old%)}" ;; esac
done < <(tail -n 1 "$dir/resumed" | sed 's/.*: //; s/, /\n/g')
resume --keep-new-files
[ "$status $(cat done/a new/input old/c old/d | xargs)" = "0 A B C D" ] || bug "status $status, and the files have" $(grep -r . .)
holds "what was only moved is named as such"
