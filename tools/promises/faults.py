"""Every kind of fault, with what the documents promise of it. trial.py does them, and judge.py reads this table.

needs:  h, s, l, b  the ways of starting that it suits: --hosts, --hostfile (ssh), --nodes, a batch script
        f  standard output must be a file     w  only the plain witness     e  the record is in etcd
        L  the launcher is replaced           3  at least three nodes     q  the guest gets over a write that is refused
        p  standard output must be a pipe     m  the heap fits on one node  o  an older release has begun the job
expect: kill     threads run again within 10 s        silent  within 20 s          standby  within 30 s
        slight   no new epoch, and no work is lost    lossless  no work is lost
        stall    a node is paused or cut off
        halt     the job may halt, but must go on when all is mended         lose    the job may be lost
The last column is the promise that it exercises, besides `finishes` and `together`."""
from collections import namedtuple

TABLE = '''
kill-worker              hslb    kill
kill-daemon              hslb    kill
kill-node                hslb    kill
restart                  h       kill
empty-disk               h       kill            old-disk
old-disk                 h       kill            old-disk
confirm+destroy          h       kill            two-machines
kill-in-checkpoint       hslb    kill
destroy-in-checkpoint    h       kill            two-machines
signal+kill              hslw    kill
two-workers              hslb    kill
two-nodes                hl3     halt
kill-in-recovery         hl3     -
pause-in-recovery        hsl3    stall
cut-in-recovery          hs3     stall
kill-all                 h       halt
one-machine              h       kill            two-machines
short-pause              hslb    slight,stall    slight-faults
short-launcher-pause     hslb    slight          slight-faults
short-cut                hsb     slight,stall    slight-faults
drop-connections         hsb     slight          slight-faults
edge-pause               hsl     stall
edge-cut                 hs      stall
long-pause               hslb    silent,stall
pause-worker             hslb    silent,stall
pause-daemon             hsl     -
pause-in-checkpoint      hslb    silent,stall
pause-all                hl      stall
launcher-pause           hsl     -
isolate                  hsb     silent,stall
deaf                     hs      silent,stall
mute                     hs      silent,stall
pair                     hs3     stall
launcher-one             hs3     stall
launcher-cut             hs      stall
slow-link                hs      -
flap                     hs      stall
strangers                h       slight
clock-jump               h       slight          slight-faults
launcher-kill            hslL    kill            same-command
launcher-in-checkpoint   hslL    kill            same-command
launcher-in-recovery     hslL    -               same-command
launcher-twice           hslL    -               same-command
launcher-storm           hlL     -               same-command
launcher+node            hL3     -               two-machines
second-launcher          hsl     slight
standby-kill             hfL     standby         standby
standby-pause            hfL     standby         standby
standby-cut              hfeL3   standby         standby
two-standbys             hfL     standby         standby
two-resumes              hslfL   -               one-launcher
takeover                 hslfL   -
record-pause             hfe     -               standby
stop-term                hslL    lossless        stop
hang-up                  hslL    lossless        stop
interrupt                hslL    lossless        stop
stop-group               hlL     lossless        stop
stop-in-checkpoint       hslL    lossless        stop
stop-in-resume           hslL    lossless        stop
stop+kill                hslL    -               same-command
stop+pause               hslL    -               same-command
stop+cut                 hsL     -               same-command
stop-in-recovery         hslL    -               same-command
stop-then-killed         hslL    -               same-command
stop-on-stuck-disk       hL      -               same-command
stop+new-reader          hslpL   lossless        same-command
kill+new-reader          hslpL   -               same-command
changed-input            hslwL   lossless        stop
power-node               h       -               two-machines
power-launcher           hL      -               two-machines
power-all                hL      -               two-machines
confirm+power-all        hL      -               two-machines
power-in-checkpoint      hL      -               two-machines
power-in-resume          hL      -               two-machines
power-in-recovery        hL      -               two-machines
damage                   h       kill            damage
damage-then-loss         h       kill            damage
decay                    hw      kill            scrubbing
damage-all-then-confirm  h       kill            damage
damage-all               h       halt,lose       damage
damage-ledger            h       slight          slight-faults
full-store               h       slight          full-disk
full-store+kill          h       -               full-disk
full-directory           hslL    halt            full-disk
quota                    hslq    halt            written-behind
quota+kill               hslq    halt            written-behind
stuck-store              h       -               stalled-disk
stuck-store+kill         h       -               stalled-disk
dead-store-then-loss     h3      kill            two-machines
frozen-store-then-loss   h3      kill            two-machines
hung-drive-then-loss     h3      kill            two-machines
spoiling-drive-then-loss h3      kill            two-machines
full-drive-then-loss     h3      kill            two-machines
stuck-directory          hsl     -               stalled-disk
old-directory            hslwL   -
from-copies              hfwL3   -               from-copies
drain                    hl3     lossless        drain-join
drain-then-kill          hl3     kill            drain-join
drain+kill               hl3     -               drain-join
join+kill                hl3     -               drain-join
drain-on-stuck-disk      h3      -               stalled-disk
chaos                    hslL    halt
chaos+destroy            hL3     halt,lose
migrate                  hslb    slight          migrate-once
slurm-requeue            b       lossless        slurm
slurm-warning            b       lossless        slurm
slurm-cancel             b       lossless        slurm
slurm-time-limit         b       lossless        slurm
slurm-preempt            b       lossless        slurm
slurm-requeue-in-checkpoint b       lossless        slurm
slurm-requeue-in-recovery b       -               slurm
slurm-launcher-kill      b       -               slurm
slurm-node-lost          b       kill            slurm
slurm-first-node-lost    b       -               slurm
'''
# Only for `check --unattended`, whose trials also have those of the first table that need no operator.
UNATTENDED_TABLE = '''
outage                   hsb3    stall           waits
reboot-most              hsb3    stall           waits
reboot                   hsb     silent          returns
reboot-with-empty-disk   hsb     silent          old-disk
reboots-in-turn          hsbm    -               returns
keeps-failing            hsb3m   kill
warning                  hsb     lossless        warning
slow-worker              hsb     lossless        slight-faults
launcher-lost            hsfL3   -               default-standby
standby-restart          hfL3    -               default-standby
'''
# Only for `check --tour` and `--faults`, so that older seeds deal what they did.
LATER_TABLE = '''
stacks                   hsl     slight          stacks
other-command            hslwfL  lossless        other-command
changed-variable         hslwfL  lossless        declared-word
upgrade                  ofL     lossless        upgrade
upgrade+kills            ofL     -               upgrade-killed
'''
NEED_NO_OPERATOR = '''kill-worker kill-daemon kill-node restart empty-disk old-disk signal+kill kill-all short-pause short-launcher-pause short-cut drop-connections
edge-pause edge-cut long-pause pause-worker launcher-pause isolate deaf mute launcher-one launcher-cut flap power-node damage damage-then-loss damage-ledger
stuck-directory slurm-warning slurm-preempt slurm-first-node-lost'''.split()
Fault = namedtuple('Fault', 'needs expect promise')
FAULTS = {row[0]: Fault(row[1], row[2].split(','), (row + [None])[3]) for row in map(str.split, (TABLE.strip() + UNATTENDED_TABLE.rstrip() + LATER_TABLE).splitlines())}
LATER = [row.split()[0] for row in LATER_TABLE.strip().splitlines()]
ONLY_UNATTENDED = [row.split()[0] for row in UNATTENDED_TABLE.strip().splitlines()]
AT_EXIT = ['worker', 'node', 'launcher', 'stop', 'pause', 'power']
FAULTS.update({f'{what}-at-exit': Fault('', [], None) for what in AT_EXIT})
