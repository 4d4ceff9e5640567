# A resume that was killed left no word of the lease it was waiting for

**Showed.** With one standing node out of reach, a second resume ran the program 3 s into that node's lease of 8 s.

**Cause.** The first had dropped the node from the record before it waited, so the second found every member within reach.

**Fix.** A resume that has to wait first says in the record that it may have a rival. A kill between those two writes of the record still goes unnoticed.

**Test.** `tests/bugs/cases/killed-resume-forgets-a-live-lease`.

**Cost.** The second resume waits a whole term.
