# Class: wrong answer
# Promise: a recovery changes nothing that the program can see
# Shows: a new build is copied over the running program, which Linux would refuse. After the next checkpoint and a recovery, the job goes on with the new build's constants.
# Control: the same is done to a library first. That halts nothing, so the pages that were read must be kept.
# Limit: 120
build job -shared -fPIC -DEDITION=2 && mv "$dir/job" "$dir/new"
build job -shared -fPIC -DEDITION=1 && mv "$dir/job" "$dir/library.so"
cc -o "$dir/user" "$dir/library.so" || unsure "cannot link with the library"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/user" >"$dir/out" &
job=$!
within 60 test -e begun || unsure "it did not begin"
dd if="$dir/new" of="$dir/library.so" conv=notrunc status=none
checkpoint || unsure "no checkpoint"
kill -9 "$(worker 0)"
touch go
ends 60 $job || bug "it hangs"
[ "$status:$(cat "$dir/out")" = "0:1 1" ] || bug "with a library, status $status: $(cat "$dir/out")"
rm -rf begun go "$dir/job"

build job -DEDITION=2 && mv "$dir/job" "$dir/new"
build job -DEDITION=1 && mv "$dir/job" "$dir/program"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/program" >"$dir/out" &
job=$!
within 60 test -e begun || unsure "it did not begin"
dd if="$dir/new" of="$dir/program" conv=notrunc status=none || holds "the program cannot be overwritten"
if ! checkpoint; then
  ends 60 $job || bug "it goes on, and can make no checkpoint"
  [ $status != 0 ] && [ ! -s "$dir/out" ] && holds "it halted"
  bug "status $status: $(cat "$dir/out")"
fi
kill -9 "$(worker 0)"
touch go
ends 60 $job || bug "it hangs"
[ "$status:$(cat "$dir/out")" = "0:1 1" ] && holds "it kept the pages that it had read"
bug "status $status: $(cat "$dir/out")"
