# Class: wrong answer
# Promise: the right answer, or none
# Shows: a new build is copied over the running program, which Linux would refuse. The job goes on with parts of both, and ends with status 0.
# Control: a program that has only been touched goes on. So does the job, once the old build is back.
# Limit: 120
build job -DEDITION=2 && mv "$dir/job" "$dir/new"
build job -DEDITION=1 && mv "$dir/job" "$dir/old"
cp "$dir/old" "$dir/program"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/program" >"$dir/out" &
job=$!
within 60 test -e begun || unsure "it did not begin"
touch "$dir/program"
checkpoint || bug "no checkpoint of a program that was only touched"
dd if="$dir/new" of="$dir/program" conv=notrunc status=none || holds "the program cannot be overwritten"
touch go
ends 60 $job || bug "it hangs"
if [ $status != 0 ]; then
  cp "$dir/old" "$dir/program"
  timeout 60 "$ts" resume "$dir/job" >>"$dir/out"
  status=$?
fi
[ "$status:$(cat "$dir/out")" = "0:1 1" ] && holds "it used only the old build"
bug "status $status: $(cat "$dir/out")"
