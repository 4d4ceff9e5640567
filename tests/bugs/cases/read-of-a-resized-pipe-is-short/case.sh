# Class: wrong answer
# Promise: as on Linux, where one read takes all that a pipe holds
# Shows: as read-of-a-finished-commands-output-is-short, but the program has made its pipe as small or as large as any user may.
# Limit: 150
build job; mv "$dir/job" "$dir/program"
for sizes in "4096 1000" "1048576 196608"; do
  read -r pipe piece <<<"$sizes"
  "$ts" run -n 2 --job-dir "$dir/job$pipe" --checkpoint-every 200ms -- "$dir/program" $pipe $piece >out & job=$!
  ends 60 $job && [ $status = 0 ] || unsure "it did not run"
  [ "$(cat out)" = $((4 * piece)) ] || bug "the read got $(cat out) of $((4 * piece)) bytes"
done
holds "each read got everything"
