# Two files that were read ahead changed out of order

**Cause.** A read of another file ended the loans of those that had changed, unless that read was itself served on loan. A new piece could so bring news with no check.

**Fix.** Once the origin has read a piece, it makes the same check as after a read. If that ends any loan, it sends nothing, so the program makes a real call, which waits for those loans.

**Cost.** An `fstat` of each lent file for each piece.
