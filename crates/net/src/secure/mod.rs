//! One connection: how it is authenticated, and how its bytes are framed and encrypted.

pub(crate) mod frame;
mod gate;
mod handover;
pub(crate) mod handshake;
mod key;
mod session;

pub use frame::MAX_MESSAGE_BYTES;
pub use gate::Gate;
pub use handover::Handover;
pub use handshake::{Credentials, Purpose};
pub use key::Key;
pub use session::Session;
pub(crate) use session::connect;
