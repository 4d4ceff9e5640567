//! The one way in which many bytes leave a process: who may send them, how many at a time, and in what form.
//!
//! Every sender names its [`Class`], which says who goes first.
//! It has *credit* for so many bytes, and gets it back as its peer says that they have arrived.
//!
//! | Sender | Its credit | When that runs out |
//! |---|---|---|
//! | A message on a mesh's [bulk lane](crate::Lane::Bulk) | [`credits`], one allowance for all peers | The mesh is congested, and copies are put off |
//! | A [`Stream`], which is a connection of its own | The window of its [`flow`] | Its thread waits |
//!
//! Streams share no lock, and a large message is sealed outside its route's, so each sender uses a core
//! of its own.

mod class;
pub(crate) mod credits;
mod flow;
pub(crate) mod gaps;
mod packers;
mod packing;
mod stream;

pub use class::Class;
pub(crate) use packers::Packers;
pub use packing::{Packing, pack, unpack};
pub use stream::{Stream, take_in};
