# Class: wrong answer
# Promise: docs/files-and-failures.md: names that the job touched return.
# Shows: rollback-parts-older-links-of-a-fifo, on another file system than the job's directory. The FIFO cannot be kept, so the job must halt, unless it has reached a checkpoint.
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mount -t tmpfs fifos "$PWD" && cd "$PWD" || unsure "cannot mount"
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkfifo a c; ln a b; ln c d
begin 'say one' 'await ../go' bar-checkpoints 'rm a' 'say two' 'await ../end'
said two; kill_launcher; resume
[ $status = 125 ] && grep -q 'cannot be undone' "$dir/resumed" && [ ! -e a ] || bug "status $status, and there are" $(ls -i)

# It asks for that checkpoint by itself.
begin 'say one' 'await ../go' 'rm c' 'say two' 'await ../end'
is_saved() { [ "$(status "s['checkpoints_committed']")" = 2 ]; }
said two; within 60 is_saved || bug "no checkpoint followed"
kill_launcher; resume
[ "$status $(ls | xargs)" = "0 b d" ] || bug "status $status after a checkpoint"

# A link that can be kept is given up when a command starts.
cd "$dir"; mkdir near; cd near; mkfifo a; ln a b
options=--rerun-children begin 'say one' 'await ../go' bar-checkpoints 'rm a' 'sh touch ../running; until [ -e ../end ]; do sleep .1; done'
within 30 test -e ../running || unsure "the command did not run"
kill_launcher; resume
[ $status = 125 ] && grep -q 'cannot be undone' "$dir/resumed" && [ ! -e a ] || bug "status $status after a command, and there are" $(ls -i)
holds "it halted, but not after a checkpoint"
