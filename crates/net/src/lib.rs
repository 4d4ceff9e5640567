//! Authenticated, encrypted connections between the processes of a job.
//!
//! This crate carries bytes and knows nothing of what they mean. It has two layers:
//!
//! - A [`Session`] is one connection whose ends have proved that they hold the cluster's [`Key`].
//!   One end dials; the other waits at a [`Gate`], a node's only listening port.
//! - A [`Mesh`] is one process's connections to the rest of its job. It dials them on demand, or is
//!   handed them by the node's daemon through a [`Hatch`]. On the launcher's machine, a [`Line`] is
//!   a short cut through shared memory.
//!
//! Whoever sends many bytes, in either layer, is paced by [`bulk`]. A [`sounding`] finds the links that lose them.

pub mod bulk;
mod error;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod hatch;
mod mesh;
mod secure;
pub mod sounding;

pub use bulk::{Class, Packing, pack, unpack};
pub use error::Error;
pub use hatch::Hatch;
pub use mesh::{
    Handler, HungUp, Introduction, IoThreads, Knock, Lane, Limits, Line, Loss, Membership, Mesh,
    Polled, Receiver, Seat, SlowLink, Switchboard, TooLarge, monotonic_now,
};
pub use secure::{Credentials, Gate, Handover, Key, MAX_MESSAGE_BYTES, Purpose, Session};

/// Reads a message that was sent with [`Mesh::send`]. It may borrow from `bytes`.
pub fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Error> {
    match postcard::take_from_bytes(bytes) {
        Ok((message, [])) => Ok(message),
        _ => Err(Error::Malformed),
    }
}

/// The opposite of [`decode`].
pub fn encode(message: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("every message type can be serialized")
}

fn encode_onto(buffer: &mut Vec<u8>, message: &impl serde::Serialize) {
    postcard::to_io(message, buffer).expect("every message type can be serialized");
}

/// How many bytes a message takes, found without copying them.
pub fn encoded_size(message: &impl serde::Serialize) -> usize {
    let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
    size.expect("every message type can be serialized")
}
