# `budget-shrinks-at-each-epoch-and-halts-the-job`

**Found by** a test of the operator's tools.

**Showed.** A job with default options has a heap of 520 MiB on four standing nodes of 400 MiB, whose budgets are 200 each. Something else, such as a second job, then takes 150 MiB on each. All still fits, and the job runs on. `drain` of one node should succeed, or else be refused and change nothing. It passes its check, ends the epoch, and the job halts with 125: "too little memory is left". The drained node is not taken back, and nothing is waited for. With HOW=kill the heap is 680 MiB and one worker is killed: the job halts too, with all four nodes up. On large nodes it takes a heap of over 85% of what the others have left, such as 70% of the machine beside a neighbour with 20%.

**Cause.** crates/launcher/src/epoch/start/plan.rs:91 works each budget out afresh in every epoch, from the memory that is free then, and takes the margin off again. epoch/rounds/take.rs:258 (`check_room`) judges the drain by the old budgets, and epoch/start/mod.rs:148 by the new. Read, and confirmed by the figures in the message.

**Fix.** The launcher remembers the largest share that the job has had of each host, in `crates/launcher/src/budgets.rs`. A later epoch keeps it, as far as fifteen sixteenths of what the host can still supply.
So what others have taken comes out of the margin first, as it does while an epoch lasts. It is kept for each host and not for each node, since nodes on one host would otherwise each keep the larger share that they had while one was away.

**Cost.** Beside a large neighbour the margin can fall from 15% to 6%. A launcher that resumes the job or takes it over measures afresh.

**Test.** `tests/bugs/cases/budget-shrinks-at-each-epoch-and-halts-the-job`.
