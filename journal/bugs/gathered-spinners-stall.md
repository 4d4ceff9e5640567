# Gathered spinners stall

**Found by** the gate: `placement::the_same_holds_through_checkpoints` waited a minute for its last phase.

**Showed.** Run by hand beside a load, that phase took about 30 s in place of one, in 1 of 34 runs. So it did in 1 of 31 at b559304f. Both gave the right answer.

**Cause.** Not known. All seven threads were on the node of one core, and checkpoints went on. One of them probably got no turn.

**Not fixed.** No fix has been tried, and no case forces it.
