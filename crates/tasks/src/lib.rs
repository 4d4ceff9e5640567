//! A guest's processes and threads, as one [`Table`] that a checkpoint can hold. It takes no lock and
//! never waits: what others must do or hear goes into its outbox, as a [`Notice`].
//!
//! - The first `table` comes from the launcher's own process on this `host`, or from an `adopted` one.
//! - A thread has `names` and `affinity`. A process has `signals`, `timers`, `semaphores`, `segments` and `stopping`.
//! - Under `deals` a node makes and ends threads by itself.
//! - `send` finds whom a signal is for, and `outside` repeats those that a rollback would lose.
//! - `children` may become `separate`, and then `orphans`, for which the job has limited `patience`.

mod adopted;
mod affinity;
mod children;
mod deals;
mod host;
mod names;
mod orphans;
mod outside;
mod patience;
mod ran_ahead;
mod segments;
mod semaphores;
mod send;
mod separate;
mod signals;
mod stopping;
mod table;
#[cfg(test)]
mod tests;
mod timers;

pub use adopted::{AdoptedProcess, NativeSet};
pub use host::{
    adopted_table, describe, effective_ids, first_table, ignored_signals, process_group, random,
};
pub use orphans::Descendants;
pub use outside::{Repeat, Stance, Welcome, is_ending};
pub use patience::{LOOK, Patience, Verdict, WAITING};
pub use ran_ahead::{Due, News, RanAhead};
pub use send::{RealProcesses, is_known, send};
pub use separate::longest_play;
pub use signals::{Pending, Queue};
pub use table::{Fate, Notice, Process, Role, Table};
