//! The daemon's side.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use tessellate_net::{Credentials, Error, Session};
use tessellate_store::Store;

use crate::rounds::all_at_once;
use crate::{link, machine};

#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Answered by a [`Machine`](machine::Machine).
    Machine,
    /// Answered, for each address, by why it could not be dialled, if so.
    Reach(Vec<String>),
    /// Answered by the [`Link`](link::Link) from that address to here, or why there is none.
    Link(String),
    /// Answered by that many.
    Bytes(u32),
}

/// Answers one visitor until it hangs up.
pub fn answer(
    mut session: Session,
    credentials: &Credentials,
    store: Option<&Store>,
) -> Result<(), Error> {
    let describe = |error: Error| error.to_string();
    let block = vec![0; link::BLOCK_BYTES as usize];
    session.keep_alive(link::TRANSFER_PATIENCE)?;
    session.send(&())?;
    loop {
        match session.receive()? {
            Question::Machine => session.send(&machine::measure(store)),
            Question::Reach(addresses) => session.send(&all_at_once(&addresses, |address| {
                link::dial(address, credentials).err().map(describe)
            })),
            Question::Link(address) => {
                session.send(&link::measure(&address, credentials).map_err(describe))
            }
            Question::Bytes(count) => {
                session.send(&Bytes::new(block.get(..count as usize).ok_or(Error::Malformed)?))
            }
        }?;
    }
}
