//! The transport, from outside.

mod breaks;
mod cluster;
mod gate;
mod limits;
mod lines;
mod mesh;
mod recorder;
mod slow_link;
