# `drain-that-leaves-too-little-halts-the-job`

**Found by** a review of [`budget-shrinks-at-each-epoch-and-halts-the-job`](budget-shrinks-at-each-epoch-and-halts-the-job.md).

**Showed.** Others had taken so much of four machines that they could no longer supply their budgets. A drain was accepted, and the job halted with "too little memory is left".

**Cause.** A drain is judged by the old epoch's budgets, and the drained node was never taken back.

**Fix.** If the next epoch lacks room before the user's drain has been answered, the node stays and the command fails. It costs the job a second load.

**Test.** `tests/bugs/cases/drain-that-leaves-too-little-halts-the-job`.
