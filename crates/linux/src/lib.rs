//! Linux as the guest sees it.
//!
//! This crate knows what a system call means, but not how it was trapped, where pages live or
//! how messages travel: it does everything through [`Machine`]. A thread's own state is a
//! [`Thread`], which can be serialized and carried to another node. State that belongs to the
//! whole process is kept by the *origin*, on the launching machine, and reached by messages.
//!
//! Each module uses only those that come before it here, and a test checks that.
//!
//! - [`errno`], the [`cluster`] and the [`calls`] to the origin are plain data.
//! - The [`machine`] is what runs us, and [`guest`] copies typed values through it.
//! - The system calls: [`time`], and how a call is to [`restart`]; [`files`], the [`loader`] and [`memory`],
//!   which use each other; then [`process`], [`signal`] and [`vsyscall`]. An [`adopted`] thread may be in any of them.
//! - All may use the last three: a call's [`context`], the [`table`] in which they enter their calls, and the [`thread`].

mod adopted;
pub mod calls;
mod cluster;
mod context;
mod errno;
pub mod files;
mod guest;
pub mod loader;
mod machine;
mod memory;
mod process;
mod restart;
mod signal;
mod table;
#[cfg(test)]
mod tests;
mod thread;
mod time;
mod vsyscall;

pub use adopted::{NativeThread, RSEQ_CPU, RSEQ_NO_CPU};
pub use cluster::Cluster;
pub use errno::Errno;
pub use machine::{Interrupted, Machine, Place, WaitEnd, WakeStep, wake_op_in_steps};
pub use process::cores_in;
pub use restart::Restart;
pub use signal::StackRecord;
pub use table::{ALLOW_REFUSALS, compatibility_page, unsupported_call};
pub use thread::{Flow, Program, Thread};
