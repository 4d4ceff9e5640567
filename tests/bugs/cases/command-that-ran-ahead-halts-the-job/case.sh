# Class: lost job
# Promise: docs/children.md: "To both it is as if their pipe were very large"
# Shows: a checkpoint lets `seq 100000 && touch made` run to its end, and the program then closes the pipe unread, or exits. Natively, with a pipe
#   that holds it all, the file is made and the status is 0. The job halted, with the file made all the same.
# Limit: 120
build job; mv "$dir/job" "$dir/program"
command="seq 100000 && touch made"
for how in exit close read; do
  rm -rf "$dir/job" ./*
  LARGE=1 "$dir/program" "$command" $how made && [ -e made ] || unsure "it fails natively"
  rm ./*
  "$ts" run -n 2 --job-dir "$dir/job" -- "$dir/program" "$command" $how go & job=$!
  within 30 test -e ready && checkpoint || unsure "no checkpoint"
  touch go; ends 30 $job || unsure "it did not end"
  [ $status = 0 ] && [ -e made ] || bug "status $status after the $how"
done
holds "it is as with a large pipe"
