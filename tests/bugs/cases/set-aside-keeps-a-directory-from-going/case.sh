# Class: lost job
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: a rollback sets something aside in the program's temporary directory. The program cannot list it, so its removal of the directory fails with ENOTEMPTY.
# Limit: 60
. "$here/steps.sh"
options=--rerun-children begin 'mkdir tmp' 'append tmp/log a' 'say one' 'await ../go' 'append tmp/log b' 'sh echo c >>tmp/log' 'say two' 'await ../end' 'rm-r tmp'
said two
kill_launcher
resume
[ $status = 0 ] && [ ! -e tmp ] || bug "status $status"
holds "the directory has gone"
