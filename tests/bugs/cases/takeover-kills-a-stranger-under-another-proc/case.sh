# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: `/proc` is of an outer PID namespace. A takeover kills whichever process has the paused launcher's number there, and then halts.
# Limit: 90
needs unshare
again='. "$lib/lib.sh"; . "$here/case.sh"'
case ${INSIDE:-} in
  '') INSIDE=outer exec unshare -rpf --kill-child --mount-proc bash -c "$again" ;;
  outer) for _ in {1..200}; do (:); done; INSIDE=inner exec unshare -pf --kill-child bash -c "$again" ;;
esac
read -r outer_number _ </proc/self/stat
. "$here/steps.sh"
echo old >file; ln file twin
begin 'say one' 'await ../go' 'append file new' 'say two' 'await ../end'
said two
kill -STOP $job
strangers=()
until sleep 90 & strangers+=($!); [ $! -ge $((job + outer_number - 1)) ]; do :; done
resume
for pid in "${strangers[@]}"; do kill -0 $pid || bug "a stranger was killed"; done
[ "$status $(xargs <twin)" = "0 old new" ] || bug "status $status"
holds "only the launcher was ended"
