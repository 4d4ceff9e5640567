# Class: lost-job
# Needs: plain use
# Promise: `declared-word`: a refusal that a word would excuse names it, and with that the same command goes on. Bytes that the job has read always count.
# Happens: A log that the job appends to is rotated. The same command is refused, and no word excuses it.
# Limit: 200
. "$here/turns.sh"
mkdir logs; usual=$TESSELLATE_IGNORE
for how in renamed replaced emptied given early read; do
  rm -rf logs/* ../signs/* ../job; echo 1 >logs/a; TESSELLATE_IGNORE=$usual wanted='1 2 3'
  steps=('append logs/a 2' 'meet one' 'append logs/a 3')
  [ $how != read ] || steps=('load logs/a' "${steps[@]}" print)
  start() { run; }
  [ $how != given ] || start() {
    : >"$dir/err"
    "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/turns" 'open /dev/stdout a' 'put 2' 'meet one' 'put 3' >>logs/a 2>"$dir/err" & job=$!
  }
  start; save_at one
  [ $how != early ] || { mv logs/a logs/a.1; checkpoint || unsure "no checkpoint"; sleep 1.2; wanted=3; }
  stop; pass one
  case $how in
    renamed | given | read) mv logs/a logs/a.1 ;;
    replaced) mv logs/a logs/a.1; : >logs/a ;;
    emptied) cp logs/a logs/a.1; : >logs/a ;;
  esac
  if [ $how = read ]; then
    TESSELLATE_IGNORE=$usual:logs/a; start; ends 40 $job && [ $status = 125 ] || bug "status $status, though the job had read what has gone"
    continue
  fi
  start; is_refused "TESSELLATE_IGNORE=$usual:logs/a"
  TESSELLATE_IGNORE=$usual:logs; start; is_refused "TESSELLATE_IGNORE=$usual:logs:logs/a"
  TESSELLATE_IGNORE=$usual:logs/a; start; succeeds
  grep -q 'going on' "$dir/err" && [ "$(xargs <logs/a), $(xargs <logs/a.1)" = "$wanted, 1 2" ] || bug "$how: the logs have $(xargs <logs/a), and $(xargs <logs/a.1)"
done
holds "the refusal named the log, and with that word the job went on"
