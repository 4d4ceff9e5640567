//! A node's share of the guest's memory: it carries out the pagers' actions against the kernel and
//! the network. It does not know which threads there are, or what they run.
//!
//! Each module uses only those that come before it here, and a test checks that.
//!
//! [`memory`] holds the pages. Above it are the migration of the [`directory`], [`discard`],
//! [`eviction`], [`huge`] frames, the [`splitter`] of pages, and the guest's [`mappings`].
//! A thread that runs ahead is only [`peeking`].
//!
//! The order of locks is at the head of `tessellate-worker`.

pub mod directory;
pub mod discard;
pub mod eviction;
pub mod huge;
pub mod mappings;
pub mod memory;
mod peeking;
pub mod splitter;

use tessellate_executor::{cores, link, mailbox, messages, stats, tracing};
