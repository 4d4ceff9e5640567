//! The transport, from outside.

mod breaks;
mod cluster;
mod gate;
mod limits;
mod lines;
mod mesh;
mod pace;
mod recorder;
mod slow_link;
