# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`, `same-command`.
# Happens: As `empty-new-input-gives-way-to-the-old`, where the job has edited, replaced or renamed its input.
# Control: The job has itself emptied or replaced its input, and the script stages nothing. It must begin with the old one.
. "$here/turns.sh"
interrupt() { rm -rf ./* ../signs/* ../{job,err}; echo 11 >hits; begin "load hits" "${@:2}" "meet a" print; at a; $1; pass a; }
ends_with() { ends 40 $job || unsure "the job did not end"; [[ " $1 " = *" $status:$(cat "$dir/out") "* ]] || bug "$2: status $status with '$(cat "$dir/out")': $(tail -n 1 "$dir/err")"; }
emptied() { interrupt "$@"; : >hits; run; ends_with "125: 0:0" "$*"; }
emptied kill_launcher "edit hits 22"
emptied kill_launcher "write draft 22" "mv draft hits"
emptied kill_launcher "mv hits taken"
resume; ends_with 0:11 "resume after the refusal"
emptied stop "edit hits 22"

interrupt kill_launcher "open hits w"; run; ends_with 0:11 "emptied by the job"
interrupt kill_launcher "rm hits" "open hits w"; run; ends_with 0:11 "made anew by the job"
holds "an empty input is used or refused"
