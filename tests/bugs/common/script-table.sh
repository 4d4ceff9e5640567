# A table of scripts whose run is cut short, and which are then submitted again. Each skips its step if
# the result is there, and then deletes its input. So it gives the native result only if no reader saw
# the end of half an output, and no later step ran.
# The case defines `submit SCRIPT`, and `await_end`, which sets $has_succeeded.
shells=(bash dash ksh93 zsh)
needs "${shells[@]}" make perl
declare -A ways=(
  [file]='RUN >draft; sort -n -o out draft'
  [trap]='trap : TERM; RUN >draft; sort -n -o out draft'
  [errexit]='set -e; RUN >draft; sort -n -o out draft'
  [background]='RUN >draft & wait; sort -n -o out draft'
  [pipe]='RUN | cat | sort -n -o out'
  [pipefail]='set -eo pipefail; RUN | sort -n -o out'
  [loop]='RUN | while read line; do echo $line; done >draft; mv draft out'
  [argument]='sort -n -o out <(RUN)'
  [words]='echo "$(RUN)" >out'
  [fifo]='rm -f pipe; mkfifo pipe; sort -n -o out pipe & RUN >pipe; wait'
  [make]='make -s || exit'
)
endings=(warning term halt refusal)

# cell SHELL WAY ENDING
cell() {
  local run="$ts run $where --job-dir $dir/job -- perl tool" launcher
  [ "$3" != loss ] || run=${run/ -- / --checkpoint-every never -- }
  [[ $1 = dash && $2 =~ pipefail|argument ]] && return
  echo "== $*"
  rm -rf "$dir"/{job,go,waiting} out draft; seq 60 >in; cp in "$dir/native"
  echo '$| = 1; open F, "in"; print scalar <F> for 1..30; mkdir "../waiting"; select undef, undef, undef, 0.01 until -e "../go"; print <F>' >tool
  printf 'out:\n\t%s >out\n' "$run" >Makefile
  printf '#!%s\nif [ ! -s out ]; then\n%s\nfi\nrm in\n' "$(command -v "$1")" "${ways[$2]//RUN/$run}" >"$dir/script"
  chmod +x "$dir/script"
  must_fail() {
    await_end
    [ -z "$has_succeeded" ] || bug "$*: the script succeeded with $(wc -l <out) of 60 lines"
    [ -e in ] || bug "$*: a later step has run"
    [ ! -s out ] || bug "$*: a result of $(wc -l <out) lines is left"
  }
  if [ "$3" = halt ]; then
    : >"$dir/job"; submit "$dir/script"; must_fail "$@"; rm "$dir/job"
  else
    submit "$dir/script"
    within 30 test -d ../waiting && { [ "$3" = loss ] || within 30 checkpoint; } || unsure "$*: the job did not run"
    launcher=$(status 's["launcher_pid"]')
    case $3 in
      term) terminate "$launcher" ;;
      loss) within 30 worker 1 && kill -9 "$(worker 1)" || unsure "$*: no worker" ;;
      *-first) terminate "$launcher" "${3%-first}" ;;
      *) warn "$launcher" ;;
    esac
    must_fail "$@"
    within 30 gone "$launcher" || bug "$*: the launcher runs on"
  fi
  touch ../go
  if [ "$3" = refusal ]; then SETTING=other submit "$dir/script"; must_fail "$@"; fi
  submit "$dir/script"; await_end
  [ -n "$has_succeeded" ] && cmp out "$dir/native" || bug "$*: the last submission did not give the native result"
}

# Each shell with each way. The endings go round, or with ALL=1 each cell has them all.
table() {
  local shell way ending turn=$1
  for way in $(printf '%s\n' "${!ways[@]}" | sort); do
    for shell in "${shells[@]}"; do
      for ending in "${!endings[@]}"; do
        [[ -z ${ALL:-} && $ending != $((turn % ${#endings[@]})) ]] || cell "$shell" "$way" "${endings[ending]}"
      done
      turn=$((turn + 1))
    done
    turn=$((turn + 1))
  done
}
