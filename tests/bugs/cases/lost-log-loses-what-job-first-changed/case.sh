# Class: wrong answer
# Promise: docs/promises.md, `Finishes` and `RightAnswer`.
# Shows: after a checkpoint the job first changes a file that was there before it, and then the undo log is lost. The change stays, with only a warning, and is made twice.
#   Where `resume` does notice, it halts: so does `scripts/campaign-faults --seed 9041 --trials 48 --only 46`, over files that the program made before its adoption.
# Limit: 60
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkdir ../elsewhere; echo old >../elsewhere/file
begin 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end'
said two
kill_launcher
rm -r "$dir"/job/undo-*
on_word
[ "$status $(xargs <../elsewhere/file)" = "0 old new" ] || bug "status $status, and the file has" $(cat ../elsewhere/file)

# Each other way to change what is older.
cd "$dir"; mkdir -p again far/{tree,empty}; cd again
for name in moved deleted replaced tree/leaf; do echo $name >../far/$name; done; ln -s moved ../far/link
begin 'say one' 'await ../go' 'mv ../far/moved ../far/replaced' 'rm ../far/deleted' 'mv ../far/tree ../far/bush' 'rm ../far/bush/leaf' 'rm-r ../far/empty' 'rm ../far/link' \
  'append new N' 'say two' 'await ../end'
said two
kill_launcher
rm -r "$dir"/job/undo-*
on_word
[ "$status $(ls ../far | xargs) $(cat ../far/replaced new | xargs)" = "0 bush replaced moved N" ] || bug "status $status, and there are" $(ls -R ../far)
[ -z "$(ls "$XDG_STATE_HOME"/tessellate/undo)" ] || bug "the spare outlives the job"

# Those for which the spare has no room are named.
truncate -s 100M ../far/{large,stale}
begin 'say one' 'await ../go' 'append ../far/large new' 'rm ../far/stale' 'say two' 'await ../end'
said two
kill_launcher
rm -r "$dir"/job/undo-*
resume
[ $status = 125 ] && grep -q 'far/large (older), .*far/stale (older)' "$dir/resumed" || bug "status $status, with a large file"
truncate -s 100M ../far/large; touch ../far/stale
resume --keep-new-files
[ "$status $(stat -c %s ../far/large)" = "0 $(((100 << 20) + 4))" ] || bug "status $status, once the large file was put back"
holds "the change was undone"
