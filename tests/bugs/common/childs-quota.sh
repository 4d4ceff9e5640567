# A job whose child shares a quota of 50 MiB with something that the job keeps. Natively the child's 46 MiB fit.
# shellcheck disable=SC2046
needs_root; needs unshare pkg-config; [ -c /dev/fuse ] && pkg-config fuse3 || unsure "needs FUSE and libfuse3-dev"
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$lib/common build filler
here=$lib/common build netfs -DTRAITS=WRITE_THROUGH $(pkg-config --cflags --libs fuse3)
mkdir "$dir/server" "$dir/home"
mount -t tmpfs -o size=50M,mode=700 quota "$dir/server" || unsure "cannot mount"
"$dir/netfs" "$dir/server" "$dir/home" &
within 10 mountpoint "$dir/home" && cd "$dir/home" || unsure "cannot mount"
export PATH=$dir:$PATH
front=() nodes=(--nodes 2)

# try STATUS JOB HEAP INPUT COMMAND: the program has HEAP MiB at a checkpoint, and then deletes an input of INPUT MiB and runs the command.
try() {
  rm -rf "$dir/gate" "$dir/waiting" "$2" out scrap
  head -c "$4M" /dev/urandom >input
  "${front[@]}" "$ts" run "${nodes[@]}" --job-dir "$2" --checkpoint-every 1000h -- filler parent "$dir" "$3" "$5" 2>"$dir/err" & local job=$!
  within 30 test -e "$dir/waiting" && "$ts" checkpoint "$2" || unsure "no checkpoint: $(cat "$dir/err")"
  touch "$dir/gate"
  ends 40 $job || bug "the job hangs"
  cat "$dir/err"
  [ $status = "$1" ] || bug "status $status for: $5"
  [ $status = 0 ] || grep -q "what the job keeps to recover" "$dir/err" || bug "another halt for: $5"
}
