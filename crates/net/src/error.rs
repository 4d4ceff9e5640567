use std::io::{self, ErrorKind};

/// Why a connection could not be made or used. Each reads as the end of a line about the peer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "wrong key: it holds a different one; copy one key file to every machine, and restart the node"
    )]
    WrongKey,
    #[error(
        "version mismatch: it runs {theirs} and this is {ours}; install one build on every machine, and restart the node"
    )]
    Version { ours: String, theirs: String },
    #[error("it is not a Tessellate node; check the port")]
    Stranger,
    #[error("the connection was refused; start `tessellate node` there")]
    Vacant,
    #[error("its name cannot be looked up; check the spelling, or give an address")]
    Nameless,
    #[error("{0}")]
    Refused(String),
    #[error("it did not answer in time")]
    Silent,
    #[error("the connection closed")]
    Closed,
    #[error("a frame was damaged or forged")]
    Forged,
    #[error("a message was malformed")]
    Malformed,
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            ErrorKind::WouldBlock | ErrorKind::TimedOut => Error::Silent,
            ErrorKind::ConnectionRefused => Error::Vacant,
            ErrorKind::UnexpectedEof
            | ErrorKind::ConnectionReset
            | ErrorKind::ConnectionAborted
            | ErrorKind::BrokenPipe => Error::Closed,
            _ => Error::Io(error),
        }
    }
}

impl From<rustix::io::Errno> for Error {
    fn from(errno: rustix::io::Errno) -> Error {
        io::Error::from(errno).into()
    }
}
