//! The transport, from outside.

mod breaks;
mod cluster;
mod gate;
mod limits;
mod mesh;
mod recorder;
mod slow_link;
