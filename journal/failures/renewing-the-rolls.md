# Renewing the rolls

A *roll* is the set of stores of which a successor must fence half, and a salvage all. It changed only at an opening or a commit, and three whole copies could not be resumed:

- A disk died while a child put checkpoints off. The roll still had it, so one more lost node left no half.
- After a drain, the marks pointed to a copy of the record that still listed the drained node. One machine never commits, so that lasted.
- A job that had lost one node of two made the other its whole roll, though it could commit nothing there.

## Options

| Option | Outcome |
|---|---|
| Let `--trust-copy` open an epoch without a quorum | Not built. It helps no unattended job, and asks the user for what the job could have known |
| Mark the same checkpoint again under its own number | Not built. A ledger ignores a mark of the same rank, a segment's name is written once, and a late sweep would take the new copy of the record |
| Commit the same manifest under a new attempt's number | Chosen, as `Leader::renew` |
| Never shrink the roll to one machine | Not built. A drained node would be needed by `--from-copies` for good |
| Keep the rolls only if the other store was lost | Chosen, as `Leader::open(true)` |

A renewal has the steps of a commit, so the same argument covers it. Its marks and its copy of the record take a new number, and the record keeps the old one.
That is where it differs: the record cannot refuse a late swap by its number. So there is no renewal after a swap that seemed to fail, until a commit succeeds.

It takes two renewals to drop a roll in mid-epoch. The first copy must still list the old roll, since a successor may find the record unswapped.

## Checks

The recovery model has both events, in six exhaustive scenarios and in its random jobs. It lets any lone store keep the rolls, which is more than the launcher does.
The seeded bugs are `renewal-after-a-stray-swap`, `renewal-keeps-its-number` and `commit-keeps-the-rolls`.

`alone-and-recovery` found an older fault, which needs two new epochs and so was beyond the earlier scenarios. A store that was borrowed in mid-epoch had not been fenced.
Its copies were counted, and the last epoch's late dismissal then deleted them. Now a store is fenced before it is borrowed or taken back. `Bug::UsesUnfenced` shows it.

## A wrong guess

Keeping the rolls seemed to cost a salvage nothing, since the copy of the record listed the old roll anyway. But a second opening used to drop it, and a tester showed the loss (`from-copies-needs-a-node-that-was-lost-long-ago`).
The survivor cannot know that the other node did not go on without it. That is just a mirror's position, so the record now names it as one, and `--trust-copy` lets it do.
The model does not take that path, whose safety is all in the user's word. A unit test holds it to that word.

That still asked for an option where 0.2.0 had not. Taking the user's state file for that word was weighed and dropped: it cannot show that no launcher lives on the other node.
So the rolls are kept only while the job has a node that may come back. If the user names just the survivor, it becomes the roll, and the word is needed on the other side: `resume --trust-copy` does without a roll of one lost store.
