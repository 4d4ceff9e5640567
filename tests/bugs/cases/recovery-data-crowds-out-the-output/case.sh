# Class: wrong answer
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: The output fits its disk natively, but not beside what the job keeps there: stores that are apart from the job's directory, a deleted input, or piped input.
#   Or a checkpoint is in the way of `fallocate`, or of making a file. The job should halt. The program is told that there is no room, and exits 0 without its output.
# Seen: each of the five, with the first fix of `committed-checkpoint-crowds-out-the-output`. Control: a disk that has nothing of ours still gives the program its error (last, below).
# Limit: 200
needs unshare
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build late
failures=
# disk NAME [OPTIONS]: enters a new one.
disk() { name=$1; mkdir "$dir/$1"; mount -t tmpfs -o "size=100M,mode=700$2" tmpfs "$dir/$1" && cd "$dir/$1" || unsure "cannot mount a file system"; }
run() { "$ts" run --checkpoint-every 1000h "$@"; }
commit_and_go() { within 30 test -e waiting && "$ts" checkpoint "$1" || unsure "$name: no checkpoint"; }
judge() {
  touch "$dir/gate-$name"
  ends 40 $launcher || bug "$name: the job hangs"
  [ $status = 125 ] || [ "$status:$(stat -c %s out)" = 0:$((60 << 20)) ] || failures+=" $name (status $status)"
}

disk stores
mkdir -m 700 s0 s1 "$dir/s0" "$dir/s1"; mount --bind s0 "$dir/s0"; mount --bind s1 "$dir/s1"
start_daemons 2
run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" -- "$dir/late" write "$dir/gate-$name" & launcher=$!
commit_and_go "$dir/job"; judge

disk allocate
run --nodes 2 --job-dir job -- "$dir/late" allocate "$dir/gate-$name" & launcher=$!
commit_and_go job; judge

disk create ,nr_inodes=200
run --nodes 2 --job-dir job -- "$dir/late" create "$dir/gate-$name" & launcher=$!
commit_and_go job; judge

disk delete
head -c 60M /dev/urandom >in
run --nodes 2 --job-dir job -- "$dir/late" delete / & launcher=$!
judge

disk pipe
head -c 60M /dev/zero | run --nodes 2 --job-dir job -- "$dir/late" pipe / & launcher=$!
judge
[ -z "$failures" ] || bug "the program was told that there is no room:$failures"

disk other ,size=10M
run --nodes 2 --job-dir "$dir/elsewhere" -- "$dir/late" allocate "$dir/gate-$name" & launcher=$!
commit_and_go "$dir/elsewhere"; touch "$dir/gate-$name"
ends 40 $launcher && [ $status = 1 ] || bug "status $status, where the program should have had its own error"
holds "the job halts if it is in the program's way, and only then"
