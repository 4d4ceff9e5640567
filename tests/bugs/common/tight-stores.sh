# start_on_tight_stores NODES: a job whose heap all changes within seconds, on standing nodes whose disks have 4.7 times that heap between them.
needs_root; needs unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'

start_on_tight_stores() {
  build churn
  nodes=$1
  for ((n = 0; n < nodes; n++)); do mkdir "$dir/s$n" && mount -t tmpfs -o size=230M,mode=700 disk "$dir/s$n" || unsure "cannot mount a disk"; done
  start_daemons "$nodes"
  "$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --memory-per-node 200M --checkpoint-every 5s --placement spread --log "$dir/events" \
    -- "$dir/churn" $((nodes * 3)) $((nodes * 48)) 50 2> >(grep --line-buffered -v tick | tee "$dir/err" >&2) >"$dir/out" &
  job=$!
  within 60 grep -q filled "$dir/err" && checkpoint && sleep 2 && checkpoint || unsure "the stores are too small from the start"
}

is_whole() { [ "$(status "len(s['nodes'])")" = "$nodes" ] && checkpoint; }
finishes() { touch end; ends 60 $job && [ "$status $(cat "$dir/out")" = "0 right" ] || bug "the job gave status $status and said: $(cat "$dir/out")"; }
