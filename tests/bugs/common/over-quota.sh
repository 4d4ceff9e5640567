# A job of over-quota.c, on a stand-in for NFS that has room for only the first part of its file.
if [ $$ != 1 ]; then
  needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
  exec unshare --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
# begin TRAITS [ARGUMENT]
begin() {
  local room=33m; [ -z "${CONTROL:-}" ] || room=64m
  read -ra flags < <(pkg-config --cflags --libs fuse3)
  build netfs "-DTRAITS=$1" "${flags[@]}"
  build over-quota
  mkdir "$dir/server" "$dir/net"
  mount -t tmpfs -o size=$room quota "$dir/server" || unsure "cannot mount"
  "$dir/netfs" "$dir/server" "$dir/net" &
  within 10 mountpoint "$dir/net" || unsure "cannot mount"
  "$ts" run --nodes 2 --no-file-loans --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/over-quota" "$dir/net/scratch" "${@:2}" >"$dir/out" 2>"$dir/err" &
  job=$!
}
at() { within 40 grep -qx "$1" "$dir/err" || unsure "the program did not get to $1: $(cat "$dir/err")"; }
judge() {
  ends 60 $job || unsure "the job did not end"
  cat "$dir/err"
  [[ $status = 1 || $status = 125 ]] && [ -z "${CONTROL:-}" ] && holds "the failure was reported, with status $status"
  [ $status = 0 ] || unsure "status $status"
  [ "$(cat "$dir/out")" = 0 ] || bug "status 0, and every call succeeded, but $(cat "$dir/out") bytes were lost"
  holds "nothing was lost"
}
