//! An x86-64 interpreter that models no arithmetic: the real CPU does that, in a stub for each instruction.
//!
//! It covers integer, SSE, AVX, AVX-512, string and locked instructions. It leaves out x87, MMX, segment
//! registers, and whatever reads or sets the machine's state. No instruction can harm the caller.
//!
//! - [`Code`] keeps decoded instructions, as [`Op`]s, and their stubs. It belongs to one core or thread.
//! - [`Cpu`] carries them out against a [`Bus`]. Any of its [`Parts`] may be unknown, and a result is
//!   known if all that it depends on is. Running ahead is built on that.
//! - [`Exact`] runs a thread for real, against a [`Memory`], and stops before whatever it cannot run.

mod code;
mod cpu;
mod exact;
mod op;
mod parts;

pub use code::Code;
pub use cpu::{Bus, Cpu, Flow, Scalars, Stop};
pub use exact::{Exact, Memory, Refused};
pub use op::Op;
pub use parts::Parts;
