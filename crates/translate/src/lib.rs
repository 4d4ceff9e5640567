//! Translates x86-64 code into x86-64 code that can use split pages and borrowed lines.
//!
//! A split page is absent from the address space, and its bytes are in a shadow frame. A thread that
//! faults on one goes on in a copy of its code. There, each instruction that has ever touched a split
//! page is *checked*: it looks up its address, and uses the shadow if the permissions allow.
//! Otherwise it uses the address itself, so a miss is an ordinary page fault. Other instructions are
//! copied, but for those that refer to their own address.
//!
//! Between any two guest instructions all registers are the guest's own, so a thread can enter a
//! translation anywhere. Within one, some are *spilled* to the thread's [`Slots`]. Nothing that we add
//! changes the flags or touches the guest's stack. Each translation has one host instruction that
//! *commits* it, and a [`Point`] tells how to get the guest's registers at any host instruction:
//! as they were before if it is not past the commit, and as they will be afterwards if it is.
//!
//! - `form` sorts instructions by how they are translated, and finds what they touch.
//! - `assembler` emits host instructions, and records the points.
//! - `check` is the inline check, and `branch` the look-up of an indirect branch's target.
//! - `lent` is the check of an instruction that borrows lines, which goes before the other.
//! - `instruction` translates one instruction with those.
//! - [`Cache`] holds translations and links them together.
//! - An [`Addition`] is not translated, but finished here once another node has made it.
//! - Nor is a [`Detached`] instruction, which is run alone on a copy of its operand.
//!
//! This crate only computes bytes. `tessellate-sys` provides the memory, and runs them.

mod addition;
mod assembler;
mod branch;
mod cache;
mod check;
mod detached;
mod form;
mod instruction;
mod layout;
mod lent;

pub use addition::Addition;
pub use assembler::Point;
pub use cache::{Cache, CodeMemory, Entrance, GuestCode, Untranslated};
pub use detached::Detached;
pub use form::{Remedy, StringMove, Touch, remedy, sole_operand};
pub use layout::{
    CODE_LEN, GRANULE_BITS, LINE_BITS, LINE_ENTRIES, LONGEST_ACCESS, Layout, LineEntry, Slots,
    TABLE_LEN,
};
