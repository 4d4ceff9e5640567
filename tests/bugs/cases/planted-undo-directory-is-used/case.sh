# Class: security
# Promise: docs/security.md: another user on the launching machine is not trusted
# Shows: a job's directory is in a project's, which a group can write. While the job runs, a member renames it and leaves one of their own,
#   whose gate is a link into their own tree. The launcher wrote its undo log there, and made the program's private output there too.
# Control: with nothing renamed, the job runs to its end in that place (part of this case).
# Limit: 90
needs_root; needs setpriv
build job -o "$dir/program"
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
as() { setpriv --reuid "$1" --regid "$1" --groups 61000 env XDG_STATE_HOME="$dir/home/state" "${@:2}"; }
install -d -m 700 -o 61001 "$dir/home"; install -d -m 2775 -g 61000 "$dir/project"; cd "$dir/home"
start() {
  rm -f started go result
  as 61001 "$ts" run --nodes 2 --checkpoint-every 1000h --job-dir "$dir/project/$1" -- "$dir/program" "$dir/home/result" & job=$!
  within 30 test -e started && as 61001 "$ts" checkpoint "$dir/project/$1" || unsure "no checkpoint"
}
start first; touch go
ends 30 $job && [ $status = 0 ] && grep -q GATTACA result || unsure "the control failed"

start job
gate=$(echo "$dir"/project/job/undo-*/epoch-*) tree=$dir/project/tree
as 61002 sh -c "umask 0; mv $dir/project/job $dir/project/taken && mkdir -p $tree$gate $tree$dir/home ${gate%/*} && ln -s $tree$gate $gate" || unsure "cannot plant"
touch go
ends 30 $job || unsure "the job did not end"
made=$(find "$tree" "$dir/project/job" -user 61001)
[ -z "$made" ] || bug "the job wrote in another user's directory:" $made
holds "nothing was written in the planted directory"
