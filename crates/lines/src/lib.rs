//! Lent lines: a table's pages stay at their homes, and threads borrow 64 bytes at a time.
//!
//! A *kept* page is Modified at its extent's home, and is out of the page tables even there. So the
//! page protocol lets nobody use it, and its [`Keeper`] is free to lend its lines. Each thread is a
//! [`Borrower`] of its own. It is MSI with a smaller unit: a line is lent to one writer or to some readers.
//!
//! ```text
//! borrower --Guess or Need--> keeper --Lent or Refused--> borrower --Back--> keeper
//!                                \--Recall--> the borrowers that a need conflicts with
//! ```
//!
//! Whoever wants a kept page by the page protocol has it *closed*: its lines are recalled, and it is
//! whole again once they are back. So system calls, futexes, discards and instructions that have never
//! heard of lines need no rule here, and a thread that is refused a line simply uses the page.
//!
//! [`Record`]s may overtake each other freely, but must arrive exactly once.
//!
//! # Progress
//!
//! A guess is answered at once. A borrower holds up a recall only of a line that it needs, and only
//! while it waits for guesses or runs one instruction. So a need or a closing waits for nothing that
//! could be waiting for it.
//!
//! Nothing here opens a socket, takes a lock or reads a clock. The simulator runs this code too.

mod borrower;
mod keeper;
mod map;
mod record;

pub use borrower::{Borrower, Copies, MOST_GUESSES, MOST_LINES, Progress};
pub use keeper::{Frames, Keeper, News};
pub use record::{Body, Bytes, LINE_SIZE, Line, Post, Record};
