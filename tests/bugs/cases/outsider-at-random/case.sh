# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`, `right-answer`.
# Happens: The job and another process append to, edit, replace, rename and delete three files at random, and take turns at a total under a lock, between checkpoints and faults. A rollback lost
#   a line of the other's, or set it aside unnamed, or undid its change of a mode, or a halt changed a file, or the total was wrong. SEEDS='1 2' picks other runs.
# Cause: See journal/failures/files-beside-others.md.
# Control: The other process. Then no run may halt or set anything aside.
# Found by: a model that fixed these rollbacks
# Limit: 300
needs flock
. "$here/turns.sh"
rounds=6
pick() { local all=("${@:2}"); printf -v "$1" %s "${all[RANDOM % ${#all[@]}]}"; }

plan() {
  steps=() total=0
  for ((round = 0; round < rounds; round++)); do
    pick name a b c; pick second a b c; pick act append append edit write mv rm turn turn
    steps+=("meet $round")
    case $act in
      mv) steps+=("-mv $name $second") ;;
      turn)
        case $lock in flock) steps+=('open lock a' lock) ;; mkdir) steps+=('mkdir-wait lock') ;; create) steps+=('create-wait lock') ;; esac
        steps+=('load total' 'add 1')
        if [ $style = mv ]; then steps+=('store draft w' 'mv draft total'); else steps+=("store total $style"); fi
        case $lock in flock) steps+=(close) ;; mkdir) steps+=('rmdir lock') ;; create) steps+=('rm lock') ;; esac
        total=$((total + 1)) ;;
      *) steps+=("-$act $name job$round") ;;
    esac
  done
  steps+=("meet $rounds")
}

add() {
  local sum=$(($(cat total) + 100))
  case $style in mv) echo $sum >new; mv new total ;; w) echo $sum >total ;; r+) echo $sum 1<>total ;; esac
}

outsider() {
  pick name a b c; pick second a b c; pick act append append edit write replace mv rm chmod turn
  local line=o$((++serial))
  echo "other: $act $name $second $line"
  case $act in
    append) echo $line >>$name ;;
    edit) echo $line 1<>$name ;;
    write) echo $line >$name ;;
    replace) echo $line >new; mv new $name ;;
    mv) mv $name $second ;;
    rm) rm $name ;;
    chmod) chmod 600 $name ;;
    turn)
      case $lock in flock) { flock 5; add; } 5>>lock ;; mkdir) mkdir lock; add; rmdir lock ;; create) : >lock; add; rm lock ;; esac
      total=$((total + 100)) ;;
  esac 2>/dev/null
}

lines() { cat ./* .tessellate-set-aside-* "$dir"/job/tessellate-set-aside-* 2>/dev/null | grep -ao 'o[0-9]\{3\}' | sort -u; }
asides() { find . "$dir/job" -name '*tessellate-set-aside-*' -printf '%f\n' | sort; }
tree() { find . -type f -printf '%p %m ' -exec md5sum {} \; | sort; }
with_mode() { find . -type f -perm "$1" -exec stat -c '%i %w' {} + | sort; }
is_running() { gone $job || [ "$(status "s['state'], s['launcher_pid']")" = "running $job" ]; }

# Fails if the job has halted.
fault() {
  pick kind worker worker launcher stop
  echo "fault: $kind"
  [ $kind != stop ] || saved=$round
  # So that it stands still once it is back.
  for ((it = saved; it < round; it++)); do rm ../signs/$it; done
  case $kind in launcher) kill_launcher ;; stop) stop ;; esac
  lines >../lines; tree >../tree; asides >../asides; with_mode 600 >../private
  if [ $kind = worker ]; then kill_worker; else resume; within 60 is_running || unsure "no resume"; fi
  if gone $job; then
    ends 1 $job; tail -n 1 "$dir/err"
    [ $status = 125 ] && [ -z "${CONTROL:-}" ] || bug "seed $seed: status $status: $(tail -n 1 "$dir/err")"
    tree | diff ../tree - || bug "seed $seed: a halt changed a file"
    return 1
  fi
  lost=$(lines | comm -23 ../lines - | xargs)
  [ -z "$lost" ] || bug "seed $seed: the other's lines $lost are in no file"
  for it in $(asides | comm -13 ../asides -); do within 5 grep -qF "$it" "$dir/err" || bug "seed $seed: $it was not named"; done
  [ -z "$(with_mode /044 | comm -12 ../private -)" ] || bug "seed $seed: a file is open to all again"
  [ -z "${CONTROL:-}" ] || [ -z "$(asides | grep -v -- '-blocks$')" ] || bug "seed $seed: the job's own bytes were set aside"
  said=$(grep -cx $round "$dir/err")
  for ((it = 0; it < round; it++)); do pass $it; done
  [ $saved = $round ] || within 40 has_said $round $((said + 1)) || bug "seed $seed: the job does not get on: $(tail -n 1 "$dir/err")"
}

trial() {
  RANDOM=$seed serial=100 saved=0
  find . ../signs -mindepth 1 -delete; rm -rf "$dir/job" "$dir/err"; forget_landmarks
  pick lock flock mkdir create; pick style r+ w mv
  echo 0 >total; echo o100 >a
  plan; echo "seed $seed: ${steps[*]}"
  run; save_at 0
  for ((round = 0; round <= rounds; round++)); do
    at $round; echo "at $round"
    for _ in 1 2; do
      pick event outsider outsider outsider save fault none
      case $event in
        outsider) [ -n "${CONTROL:-}" ] || outsider ;;
        save) checkpoint || bug "seed $seed: no checkpoint"; saved=$round ;;
        fault) fault || return 1 ;;
      esac
    done
    pass $round
  done
  ends 40 $job && [ $status = 0 ] || bug "seed $seed: the job did not finish: $(tail -n 1 "$dir/err")"
  [ "$(cat total)" = $total ] || bug "seed $seed: status 0, and a total of $(cat total), not $total"
}

halts=0
for seed in ${SEEDS:-$(seq 8) 138}; do trial || { halts=$((halts + 1)); "$ts" remove "$dir/job"; }; done
holds "nothing was lost or wrong, and $halts runs halted"
